#include "benchmarks/checkpoint/epochstore/usage_monitor.h"

#include <algorithm>

#include "benchmarks/checkpoint/clock.h"

namespace epochstore::bench {
namespace {

void add_counters(RoleUsage& total, const RoleUsage& usage) {
  total.cpu_seconds += usage.cpu_seconds;
  total.message_count += usage.message_count;
  total.received_bytes += usage.received_bytes;
  total.aggregated_record_count += usage.aggregated_record_count;
  total.written_bytes += usage.written_bytes;
  total.relayed_bytes += usage.relayed_bytes;
  total.overdue_transfer_count += usage.overdue_transfer_count;
  total.overflow_count += usage.overflow_count;
  total.client_read_bytes += usage.client_read_bytes;
  total.declined_read_count += usage.declined_read_count;
  total.disk_read_bytes += usage.disk_read_bytes;
  total.disk_request_count += usage.disk_request_count;
  total.repaired_batch_count += usage.repaired_batch_count;
  total.election_count += usage.election_count;
  total.max_peak_resident_bytes =
      std::max(total.max_peak_resident_bytes, usage.max_peak_resident_bytes);
}

}  // namespace

RoleUsage parse_node_usage(const wire::NodeStatus& status) {
  static const std::map<std::string, double RoleUsage::*> fields{
      {"process_cpu_seconds_total", &RoleUsage::cpu_seconds},
      {"process_peak_resident_bytes", &RoleUsage::max_peak_resident_bytes},
      {"network_sent_frames_total", &RoleUsage::message_count},
      {"network_received_frames_total", &RoleUsage::message_count},
      {"network_received_bytes_total", &RoleUsage::received_bytes},
      {"storage_written_bytes_total", &RoleUsage::written_bytes},
      {"relayed_bytes_total", &RoleUsage::relayed_bytes},
      {"link_overdue_transfers_total", &RoleUsage::overdue_transfer_count},
      {"link_overflows_total", &RoleUsage::overflow_count},
      {"client_read_bytes_total", &RoleUsage::client_read_bytes},
      {"declined_reads_total", &RoleUsage::declined_read_count},
      {"disk_read_bytes_total", &RoleUsage::disk_read_bytes},
      {"disk_requests_total", &RoleUsage::disk_request_count},
      {"storage_aggregated_record_count_total", &RoleUsage::aggregated_record_count},
      {"repaired_batches_total", &RoleUsage::repaired_batch_count},
      {"raft_elections_total", &RoleUsage::election_count},
      {"storage_used_bytes", &RoleUsage::used_bytes},
      {"storage_aggregation_pending", &RoleUsage::pending_aggregation_count}};
  RoleUsage usage;
  for (const auto& metric : status.metrics()) {
    const auto field = fields.find(metric.name());
    if (field != fields.end()) usage.*field->second += metric.value();
  }
  return usage;
}

UsageMonitor::UsageMonitor(std::unique_ptr<cluster::AdminClient> admin,
                           const std::vector<cluster::NodeHealth>& nodes)
    : admin_(std::move(admin)) {
  for (const cluster::NodeHealth& node : nodes) nodes_[node.id].address = node.address;
}

Usage UsageMonitor::sample_usage(double timeout_seconds) {
  const std::lock_guard lock(mutex_);
  wire::Message request;
  request.mutable_get_node_status();
  std::vector<cluster::NodeCall> calls;
  calls.reserve(nodes_.size());
  for (const auto& [id, node] : nodes_) calls.push_back({node.address, request});
  const auto responses = admin_->call_nodes(std::move(calls), convert_to_duration(timeout_seconds));

  Usage usage;
  auto response = responses.begin();
  for (auto& [id, node] : nodes_) {
    if (response->is_ok()) {
      const wire::NodeStatus& status = (*response)->node_status();
      if (std::exchange(node.pid, status.pid()) != status.pid()) {
        add_counters(node.exited_processes, node.current_process);
      }
      node.current_process = parse_node_usage(status);
    }
    RoleUsage& total = id.role == cluster::Role::kServer ? usage.servers : usage.coordinators;
    ++total.node_count;
    add_counters(total, node.exited_processes);
    add_counters(total, node.current_process);
    if (id.role == cluster::Role::kServer) {
      add_counters(usage.by_server[id.index], node.exited_processes);
      add_counters(usage.by_server[id.index], node.current_process);
    }
    total.total_peak_resident_bytes += node.current_process.max_peak_resident_bytes;
    if (!node.is_removed) total.used_bytes += node.current_process.used_bytes;
    if (response->is_ok()) {
      total.pending_aggregation_count += node.current_process.pending_aggregation_count;
    }
    ++response;
  }
  return usage;
}

void UsageMonitor::remove_node(cluster::NodeId id) {
  const std::lock_guard lock(mutex_);
  nodes_.at(id).is_removed = true;
}

}  // namespace epochstore::bench
