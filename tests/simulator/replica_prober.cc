#include "simulator/replica_prober.h"

namespace epochstore::simulation {

Task<Status> ReplicaProber::probe_replicas(EpochId id, std::vector<Replica> replicas,
                                           Duration timeout) {
  std::vector<Task<Status>> probes;
  for (const Replica& replica : replicas) probes.push_back(probe_replica(id, replica, timeout));
  for (const Status& status : co_await wait_for_all(std::move(probes))) CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Status> ReplicaProber::probe_replica(EpochId id, Replica replica, Duration timeout) {
  wire::Message request;
  request.mutable_verify()->mutable_view()->set_container(id.container.value);
  request.mutable_verify()->mutable_view()->set_epoch(id.epoch);
  request.mutable_verify()->set_group(replica.group);
  const Response response =
      co_await administrator_.call_node(*replica.server, std::move(request), {}, timeout);
  CO_RETURN_IF_ERROR(response);
  const FirstAnswer answer{replica.server->get_index(),
                           response->message.verify_response().SerializeAsString()};
  const FirstAnswer& first_answer =
      first_answers_.try_emplace({id.container, id.epoch, replica.group}, answer).first->second;
  if (answer.view_summary != first_answer.view_summary) {
    history_.report_violation("server {} answered differently from server {} for group {} at {}",
                              answer.server, first_answer.server, replica.group, id);
  }
  co_return Status();
}

}  // namespace epochstore::simulation
