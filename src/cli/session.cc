#include "cli/session.h"

#include <algorithm>
#include <random>

#include "protocol/cluster_version.h"

namespace epochstore::cli {

std::filesystem::path Session::get_config_path() const {
  if (options_.directory.empty()) return options_.config_path;
  return std::filesystem::path(options_.directory) / kConfigFileName;
}

Result<cluster::AdminClient*> Session::get_admin_client() {
  if (!admin_) {
    auto config = load_config(get_config_path());
    RETURN_IF_ERROR(config);
    auto admin = cluster::AdminClient::create(*std::move(config));
    RETURN_IF_ERROR(admin);
    admin_ = *std::move(admin);
  }
  return admin_.get();
}

Result<std::unique_ptr<cluster::LocalCluster>> Session::open_local_cluster() const {
  const auto config = load_config(get_config_path());
  RETURN_IF_ERROR(config);
  return cluster::LocalCluster::open({.directory = config->path.parent_path(),
                                      .executable = get_own_executable(),
                                      .config_file_name = config->path.filename()});
}

uint64_t Session::generate_token() const {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

Result<wire::Message> Session::call_leader(wire::Message request) {
  const auto admin = get_admin_client();
  RETURN_IF_ERROR(admin);
  return (*admin)->call_leader(std::move(request));
}

Result<wire::ContainerInfo> Session::get_container(const std::string& name) {
  wire::Message request;
  request.mutable_get_container()->set_name(name);
  const auto response = call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  return response->container_info();
}

Result<std::vector<wire::ContainerInfo>> Session::list_containers() {
  wire::Message request;
  request.mutable_list_containers();
  const auto response = call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const auto& listed = response->container_list().containers();
  std::vector<wire::ContainerInfo> containers(listed.begin(), listed.end());
  std::ranges::sort(containers, {}, &wire::ContainerInfo::name);
  return containers;
}

Result<std::vector<wire::ContainerInfo>> Session::select_containers(
    const std::optional<std::string>& name) {
  if (!name) return list_containers();
  const auto container = get_container(*name);
  RETURN_IF_ERROR(container);
  return std::vector{*container};
}

Result<bool> Session::can_delete_conditionally() {
  wire::Message request;
  request.mutable_get_cluster_map()->set_should_pack_groups(true);
  const auto response = call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  return allows_protocol_9(response->cluster_map());
}

Status Session::delete_container(const wire::ContainerInfo& container, bool force) {
  const Result<bool> is_conditional = can_delete_conditionally();
  RETURN_IF_ERROR(is_conditional);
  wire::Message request;
  wire::DeleteContainerRequest& body = *request.mutable_delete_container();
  body.set_container(container.id());
  body.set_force(force);
  if (*is_conditional) body.set_expected_name(container.name());
  return call_leader(std::move(request)).status();
}

Result<wire::EpochList> Session::list_epochs(uint64_t container_id) {
  wire::Message request;
  request.mutable_list_epochs()->set_container(container_id);
  const auto response = call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  return response->epoch_list();
}

Result<wire::PinList> Session::list_pins(uint64_t container_id) {
  wire::Message request;
  request.mutable_list_pins()->set_container(container_id);
  wire::PinList list;
  while (true) {
    const auto response = call_leader(request);
    RETURN_IF_ERROR(response);
    const wire::PinList& page = response->pin_list();
    list.mutable_pins()->MergeFrom(page.pins());
    if (!page.has_more() || page.pins().empty()) return list;
    request.mutable_list_pins()->set_after_name(page.pins().rbegin()->name());
    request.mutable_list_pins()->set_after_pin(page.pins().rbegin()->pin());
  }
}

Result<std::map<uint64_t, ContainerDetails>> Session::list_container_details() {
  std::map<uint64_t, ContainerDetails> details;
  wire::Message request;
  wire::ListContainerDetailsRequest& body = *request.mutable_list_container_details();
  do {
    const auto response = call_leader(request);
    if (response.status().code() == ErrorCode::kVersionMismatch) break;
    RETURN_IF_ERROR(response);
    const wire::ContainerDetailsList& page = response->container_details_list();
    for (const ContainerDetails& entry : page.details()) details[entry.container()] = entry;
    body.set_first_container(page.next_container());
  } while (body.first_container() != 0);
  return details;
}

std::filesystem::path get_own_executable() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/exe", error);
}

double get_age_seconds(uint64_t unix_milliseconds) {
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  return std::max(0.0, now.count() - static_cast<double>(unix_milliseconds) / 1000);
}

}  // namespace epochstore::cli
