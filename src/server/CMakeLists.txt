epochstore_add_module(server DEPENDS epochstore_storage TEST_DEPENDS epochstore_server_fixture
                      DETERMINISTIC TEST_COST 3)
