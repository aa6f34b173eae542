#include "cli/exposition.h"

#include <algorithm>
#include <cstdlib>
#include <limits>

#include "cli/epoch_profile.h"
#include "cli/metric_help.h"
#include "cli/output.h"
#include "common/lookup.h"

namespace epochstore::cli {
namespace {

// Prometheus reserves the suffix "_count" of typed series for histograms. These gauges keep their
// released names, which existing queries use.
constexpr std::string_view kUntypedNames[] = {"server_connection_count", "server_group_count",
                                              "server_lagging_replica_count",
                                              "storage_segment_count"};

void add_cluster_samples(const wire::ClusterStatus& status, Exposition& exposition) {
  exposition.add_sample("cluster_groups", {}, status.group_count());
  exposition.add_sample("cluster_degraded_groups", {}, cluster::count_degraded_groups(status));
  exposition.add_sample("cluster_replicating_groups", {},
                        cluster::count_replicating_groups(status));
  exposition.add_sample("cluster_unavailable_groups", {}, status.unavailable_group_count());
  exposition.add_sample("cluster_moving_groups", {}, status.moving_group_count());
  exposition.add_sample("cluster_rebuild_remaining_bytes", {},
                        static_cast<double>(status.rebuild_remaining_bytes()));
  exposition.add_sample("cluster_rebuild_bytes_per_second", {}, status.rebuild_bytes_per_second());
}

// One series per kind, labelled with its first problem, so that an alert can quote it. A cause can
// contain changing numbers, so alerts take their duration from the series without that label.
void add_problem_samples(const std::vector<wire::Problem>& problems, Exposition& exposition) {
  std::map<std::string, std::vector<const wire::Problem*>> problems_by_kind;
  for (const wire::Problem& problem : problems)
    problems_by_kind[problem.kind()].push_back(&problem);
  if (problems.empty()) {
    exposition.add_sample("cluster_problems", {}, 0);
    exposition.add_sample("cluster_problem_info", {}, 0);
  }
  for (const auto& [kind, list] : problems_by_kind) {
    const std::string label = format_label("kind", kind);
    exposition.add_sample("cluster_problems", label, static_cast<double>(list.size()));
    exposition.add_sample("cluster_problem_info",
                          fmt::format("{},{},{}", label, format_label("cause", list[0]->cause()),
                                      format_label("remedy", list[0]->remedy())),
                          1);
  }
}

// A histogram's buckets must ascend by their numeric bound, of which "+Inf" is the last.
std::pair<std::string_view, double> get_sort_key(std::string_view series) {
  constexpr std::string_view kBoundPrefix = "{le=\"";
  const size_t offset = series.find(kBoundPrefix);
  double bound = 0;
  if (offset != std::string_view::npos) {
    bound = std::strtod(std::string(series.substr(offset + kBoundPrefix.size())).c_str(), nullptr);
  }
  return {series.substr(0, offset), bound};
}

void add_server_samples(const wire::ClusterStatus::Server& server, const std::string& labels,
                        Exposition& exposition) {
  exposition.add_sample("node_groups", labels, server.group_count());
  if (!server.is_up()) return;
  exposition.add_sample("node_slow", labels, server.is_slow() ? 1 : 0);
  exposition.add_sample("node_used_bytes", labels, static_cast<double>(server.used_bytes()));
  exposition.add_sample("node_available_bytes", labels,
                        static_cast<double>(server.available_bytes()));
}

// Only the few series named node_* have the location. A query can join the others with them.
void add_node_samples(const cluster::ClusterHealth& health, const cluster::NodeHealth& node,
                      Exposition& exposition) {
  const std::string label = format_label("node", get_node_name(node.id));
  const std::string labels = fmt::format("{},{},{}", label, format_label("host", node.host),
                                         format_label("rack", node.rack));
  exposition.add_sample("node_up", labels, node.status.is_ok() ? 1 : 0);
  exposition.add_sample("node_in_maintenance", labels, node.is_in_maintenance() ? 1 : 0);
  if (node.id.role == cluster::Role::kServer && health.cluster_status.is_ok()) {
    add_server_samples(health.cluster_status->servers(static_cast<int>(node.id.index)), labels,
                       exposition);
  }
  if (!node.status.is_ok()) return;
  if (node.id.role == cluster::Role::kServer) {
    exposition.add_sample("node_disk_failed", labels, node.has_failed_disk() ? 1 : 0);
  }
  exposition.add_sample("node_ready", labels, node.status->is_ready() ? 1 : 0);
  auto metrics = node.status->metrics();
  std::sort(metrics.begin(), metrics.end(), [](const auto& left, const auto& right) {
    return get_sort_key(left.name()) < get_sort_key(right.name());
  });
  for (const auto& metric : metrics) exposition.add_sample(metric.name(), label, metric.value());
}

void add_epoch_samples(const wire::EpochList& epochs, const std::string& label,
                       Exposition& exposition) {
  double missing_rank_count = 0;
  double oldest_age_seconds = 0;
  for (const auto& epoch : epochs.epochs()) {
    if (epoch.state() != wire::EpochInfo::OPEN && epoch.state() != wire::EpochInfo::SEALING) {
      continue;
    }
    missing_rank_count += epoch.writer_count() - epoch.finished_count();
    oldest_age_seconds = std::max(oldest_age_seconds, get_age_seconds(epoch.open_unix_ms()));
  }
  exposition.add_sample("container_missing_ranks", label, missing_rank_count);
  exposition.add_sample("container_oldest_open_epoch_age_seconds", label, oldest_age_seconds);
}

// These come from the log, so they continue across leader changes.
void add_total_samples(const wire::EpochTotals& totals, const std::string& label,
                       Exposition& exposition) {
  const auto add_integer = [&](std::string_view series, uint64_t value) {
    exposition.add_sample(series, label, static_cast<double>(value));
  };
  add_integer("container_committed_epochs_total", totals.committed_count());
  add_integer("container_aborted_epochs_total", totals.aborted_count());
  add_integer("container_committed_logical_bytes_total", totals.committed_cost().logical_bytes());
  add_integer("container_committed_stored_bytes_total", totals.committed_cost().stored_bytes());
  // The counter shows no increase for an abort that precedes the container's first scrape.
  exposition.add_sample("container_last_abort_age_seconds", label,
                        totals.aborted_count() != 0 ? get_age_seconds(totals.last_abort_unix_ms())
                                                    : std::numeric_limits<double>::infinity());
  if (!totals.has_last_commit()) return;
  add_integer("container_last_commit_logical_bytes", totals.last_commit().cost().logical_bytes());
  add_integer("container_last_commit_stored_bytes", totals.last_commit().cost().stored_bytes());
  for (const auto& [phase, seconds] : list_phases(totals.last_commit())) {
    exposition.add_sample("container_last_commit_phase_seconds",
                          label + ',' + format_label("phase", phase), seconds);
  }
}

void add_pin_samples(const wire::PinList& pins, const std::string& label, Exposition& exposition) {
  double pin_count = 0;
  double oldest_age_seconds = 0;
  std::map<uint64_t, uint64_t> held_bytes_by_epoch;  // Pins of one epoch hold the same bytes.
  for (const auto& pin : pins.pins()) {
    held_bytes_by_epoch[pin.epoch()] = pin.held_bytes();
    if (pin.pin() == 0) continue;
    ++pin_count;
    oldest_age_seconds = std::max(oldest_age_seconds, get_age_seconds(pin.acquire_unix_ms()));
  }
  double held_bytes = 0;
  for (const auto& [epoch, bytes] : held_bytes_by_epoch) held_bytes += static_cast<double>(bytes);
  exposition.add_sample("container_pins", label, pin_count);
  exposition.add_sample("container_oldest_pin_age_seconds", label, oldest_age_seconds);
  exposition.add_sample("container_held_bytes", label, held_bytes);
}

Result<ContainerDetails> fetch_details(Session& session, uint64_t container) {
  auto epochs = session.list_epochs(container);
  RETURN_IF_ERROR(epochs);
  auto pins = session.list_pins(container);
  RETURN_IF_ERROR(pins);
  wire::Message request;
  request.mutable_get_container()->set_container(container);
  request.mutable_get_container()->set_include_usage(true);
  const auto usage = session.call_leader(std::move(request));
  RETURN_IF_ERROR(usage);
  ContainerDetails details;
  details.set_used_bytes(usage->container_info().used_bytes());
  *details.mutable_epochs() = *std::move(epochs);
  *details.mutable_pins() = *std::move(pins);
  return details;
}

void add_container_samples(const wire::ContainerInfo& container, const ContainerDetails& details,
                           Exposition& exposition) {
  const std::string label = format_label("container", container.name());
  const uint64_t quota_bytes = container.settings().quota_bytes();
  exposition.add_sample("container_quota_bytes", label,
                        quota_bytes != 0 ? static_cast<double>(quota_bytes)
                                         : std::numeric_limits<double>::infinity());
  exposition.add_sample("container_used_bytes", label, static_cast<double>(details.used_bytes()));
  exposition.add_sample("container_committed_epoch", label,
                        static_cast<double>(container.highest_committed_epoch()));
  if (container.highest_committed_epoch() != 0) {
    exposition.add_sample("container_committed_epoch_age_seconds", label,
                          get_age_seconds(container.commit_unix_ms()));
  }
  exposition.add_sample("container_open_epochs", label, container.open_epochs_size());
  add_epoch_samples(details.epochs(), label, exposition);
  add_total_samples(details.epochs().totals(), label, exposition);
  add_pin_samples(details.pins(), label, exposition);
}

Status add_leader_samples(Session& session, const cluster::ClusterHealth& health,
                          Exposition& exposition) {
  RETURN_IF_ERROR(health.cluster_status);
  add_cluster_samples(*health.cluster_status, exposition);
  const auto containers = session.list_containers();
  RETURN_IF_ERROR(containers);
  const auto listed_details = session.list_container_details();
  RETURN_IF_ERROR(listed_details);
  for (const auto& container : *containers) {
    const ContainerDetails* listed = find_or_null(*listed_details, container.id());
    const auto details = listed ? Result(*listed) : fetch_details(session, container.id());
    if (details.status().code() == ErrorCode::kNotFound) continue;  // Deleted since it was listed.
    RETURN_IF_ERROR(details);
    add_container_samples(container, *details, exposition);
  }
  return {};
}

}  // namespace

void Exposition::add_sample(std::string_view series, std::string_view label, double value) {
  const std::string_view name = series.substr(0, series.find('{'));
  std::string labels(label);
  if (series.size() > name.size() + 2) {
    if (!labels.empty()) labels += ',';
    labels += series.substr(name.size() + 1, series.size() - name.size() - 2);
  }
  std::string_view family_name = name;
  std::string_view type = name.ends_with("_total") ? "counter" : "gauge";
  if (std::ranges::count(kUntypedNames, name) != 0) type = "untyped";
  for (const std::string_view suffix : {"_seconds_bucket", "_seconds_sum", "_seconds_count"}) {
    if (!name.ends_with(suffix)) continue;
    family_name = name.substr(0, name.rfind('_'));
    type = "histogram";
  }
  Family& family = families_[std::string(family_name)];
  family.type = type;
  family.samples +=
      fmt::format("epochstore_{}{} {}\n", name, labels.empty() ? "" : '{' + labels + '}', value);
}

std::string Exposition::format_text() const {
  std::string text;
  for (const auto& [name, family] : families_) {
    text += fmt::format("# HELP epochstore_{0} {1}\n# TYPE epochstore_{0} {2}\n{3}", name,
                        get_metric_help(name), family.type, family.samples);
  }
  return text;
}

std::string format_label(std::string_view name, std::string_view value) {
  // The escaped text is printable, so quoting it again escapes only quotes and backslashes.
  return fmt::format("{}={:?}", name, escape_text(value));
}

Result<std::string> collect_metrics(Session& session) {
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const cluster::ClusterHealth health = (*admin)->get_health();
  Exposition exposition;
  const Status leader_status = add_leader_samples(session, health, exposition);
  if (leader_status.code() == ErrorCode::kPermissionDenied) return leader_status;
  exposition.add_sample("cluster_healthy", {}, health.is_healthy() ? 1 : 0);
  exposition.add_sample("cluster_has_leader", {}, leader_status.is_ok() ? 1 : 0);
  add_problem_samples(health.problems, exposition);
  for (const auto& node : health.nodes) add_node_samples(health, node, exposition);
  return exposition.format_text();
}

}  // namespace epochstore::cli
