#include <sys/random.h>

#include <array>
#include <cerrno>

#include "conversion.h"
#include "handles.h"

using namespace epochstore;
using namespace epochstore::c_api;

namespace {

Status create_container(const epochstore_client* client, const char* name,
                        const epochstore_container_options* options, Replication replication,
                        epochstore_container** container) {
  RETURN_IF_NULL(client);
  RETURN_IF_NULL(name);
  RETURN_IF_NULL(container);
  ContainerOptions converted{.replication = replication};
  if (options != nullptr) {
    if (options->retain_count != 0) converted.retain_count = options->retain_count;
    converted.writer_timeout = to_optional_timeout(options->writer_timeout_ms);
    converted.stall_timeout = to_optional_timeout(options->stall_timeout_ms);
    converted.epoch_timeout = to_optional_timeout(options->epoch_timeout_ms);
    if (options->code != nullptr) converted.code = options->code;
    if (options->group_count != 0) converted.group_count = options->group_count;
  }
  return store_handle(client->client.create_container(name, converted), container);
}

}  // namespace

epochstore_status epochstore_generate_run_id(char* run_id) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(run_id);
    std::array<uint64_t, 2> words{};
    if (getrandom(words.data(), sizeof(words), 0) < 0) return make_system_error(errno, "getrandom");
    *fmt::format_to(run_id, "{:016x}{:016x}", words[0], words[1]) = '\0';
    return {};
  });
}

epochstore_status epochstore_connect(const char* config_path,
                                     const epochstore_client_options* options,
                                     epochstore_client** client) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(client);
    ClientOptions converted;
    if (options != nullptr) {
      if (options->write_buffer_bytes != 0)
        converted.write_buffer_bytes = options->write_buffer_bytes;
      converted.unreachable_timeout = to_optional_timeout(options->unreachable_timeout_ms)
                                          .value_or(converted.unreachable_timeout);
      converted.connect_timeout =
          to_optional_timeout(options->connect_timeout_ms).value_or(converted.connect_timeout);
    }
    return store_handle(Client::connect(config_path == nullptr ? "" : config_path, converted),
                        client);
  });
}

void epochstore_close_client(epochstore_client* client) { delete client; }

epochstore_status epochstore_get_agent_pid(const epochstore_client* client, int32_t* pid) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(client);
    RETURN_IF_NULL(pid);
    auto metrics = client->client.get_metrics();
    RETURN_IF_ERROR(metrics);
    *pid = static_cast<int32_t>((*metrics)["client_agent_pid"]);
    return {};
  });
}

epochstore_status epochstore_create_container(const epochstore_client* client, const char* name,
                                              const epochstore_container_options* options,
                                              epochstore_container** container) {
  return run_call(
      [&] { return create_container(client, name, options, Replication::kImmediate, container); });
}

epochstore_status epochstore_create_deferred_container(const epochstore_client* client,
                                                       const char* name,
                                                       const epochstore_container_options* options,
                                                       epochstore_container** container) {
  return run_call(
      [&] { return create_container(client, name, options, Replication::kDeferred, container); });
}

epochstore_status epochstore_open_container(const epochstore_client* client, const char* name,
                                            epochstore_container** container) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(client);
    RETURN_IF_NULL(name);
    RETURN_IF_NULL(container);
    return store_handle(client->client.open_container(name), container);
  });
}

epochstore_status epochstore_list_containers(const epochstore_client* client,
                                             epochstore_name_callback callback, void* context) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(client);
    RETURN_IF_NULL(callback);
    const auto names = client->client.list_containers();
    RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (!callback(context, name.c_str(), name.size())) break;
    }
    return {};
  });
}

epochstore_status epochstore_delete_container(const epochstore_client* client, const char* name) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(client);
    RETURN_IF_NULL(name);
    return client->client.delete_container(name);
  });
}

epochstore_status epochstore_force_delete_container(const epochstore_client* client,
                                                    const char* name) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(client);
    RETURN_IF_NULL(name);
    return client->client.delete_container(name, /*force=*/true);
  });
}

void epochstore_close_container(epochstore_container* container) { delete container; }

epochstore_status epochstore_get_committed_epoch(const epochstore_container* container,
                                                 uint64_t* epoch) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(epoch);
    return store_value(container->container.get_committed_epoch(), epoch);
  });
}

epochstore_status epochstore_get_next_epoch(const epochstore_container* container,
                                            uint64_t* epoch) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(epoch);
    return store_value(container->container.get_next_epoch(), epoch);
  });
}

epochstore_status epochstore_wait_for_epoch(const epochstore_container* container, uint64_t epoch,
                                            int64_t timeout_ms, uint64_t* committed_epoch) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(committed_epoch);
    const auto timeout = timeout_ms < 0 ? std::nullopt : std::optional(to_timeout(timeout_ms));
    return store_value(container->container.wait_for_epoch(epoch, timeout), committed_epoch);
  });
}

epochstore_status epochstore_create_named_snapshot(const epochstore_container* container,
                                                   const char* name, uint64_t epoch) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(name);
    const auto number = epoch == 0 ? std::nullopt : std::optional(epoch);
    return container->container.create_named_snapshot(name, number).status();
  });
}

epochstore_status epochstore_delete_named_snapshot(const epochstore_container* container,
                                                   const char* name) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(name);
    return container->container.delete_named_snapshot(name);
  });
}
