epochstore_add_module(connection_limit DEPENDS epochstore_client epochstore_cluster)
add_dependencies(connection_limit_test epochstore)
# It occupies half of the machine's ephemeral ports.
set_tests_properties(connection_limit_test PROPERTIES RUN_SERIAL ON)
