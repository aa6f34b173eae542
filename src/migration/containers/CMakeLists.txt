# A library of its own, because it uses the client, which the coordinator does not link.
epochstore_add_module(container_migration DEPENDS epochstore_client)
