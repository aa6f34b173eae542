epochstore_add_module(runtime DEPENDS epochstore_common external::sodium external::uring)
