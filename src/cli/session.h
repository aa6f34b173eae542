#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/admin_client.h"
#include "cluster/local_cluster.h"
#include "common/error.h"

namespace epochstore::cli {

struct GlobalOptions {
  std::string config_path;
  std::string directory;
  bool use_json = false;
};

using ContainerDetails = wire::ContainerDetailsList::Details;

// One command's access to the cluster. It loads the config and connects on first use.
class Session {
 public:
  explicit Session(GlobalOptions options) : options_(std::move(options)) {}

  bool use_json() const { return options_.use_json; }
  const std::string& get_directory() const { return options_.directory; }
  // Empty if EPOCHSTORE_CONFIG selects the file.
  std::filesystem::path get_config_path() const;

  Result<cluster::AdminClient*> get_admin_client();
  Result<std::unique_ptr<cluster::LocalCluster>> open_local_cluster() const;
  uint64_t generate_token() const;

  Result<wire::Message> call_leader(wire::Message request);
  Result<wire::ContainerInfo> get_container(const std::string& name);
  Result<std::vector<wire::ContainerInfo>> list_containers();
  // The named container, or all without `name`.
  Result<std::vector<wire::ContainerInfo>> select_containers(
      const std::optional<std::string>& name);
  // Whether delete_container() is refused for a container that has meanwhile got another name.
  Result<bool> can_delete_conditionally();
  Status delete_container(const wire::ContainerInfo& container, bool force);
  Result<wire::EpochList> list_epochs(uint64_t container_id);
  Result<wire::PinList> list_pins(uint64_t container_id);
  // By id. It lacks the containers that wire::ContainerDetailsList omits, and is empty with a
  // coordinator of the previous release.
  Result<std::map<uint64_t, ContainerDetails>> list_container_details();

 private:
  GlobalOptions options_;
  std::unique_ptr<cluster::AdminClient> admin_;
};

// Nodes run the same executable as the command that starts them.
std::filesystem::path get_own_executable();

// Seconds since `unix_milliseconds` by this host's clock, and at least 0.
double get_age_seconds(uint64_t unix_milliseconds);

}  // namespace epochstore::cli
