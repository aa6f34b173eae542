#include "server_fixture/scripted_coordinator.h"

namespace epochstore::server {

ScriptedCoordinator::ScriptedCoordinator(Runtime& runtime, Settings settings)
    : runtime_(runtime),
      settings_(settings),
      listener_(*runtime.get_network().listen(kAddress, [this](std::unique_ptr<Connection> peer) {
        accept_connection(std::move(peer));
      })) {
  state.set_is_complete(true);
  state.set_incarnation(1);
}

void ScriptedCoordinator::publish_state() {
  state.set_log_index(state.log_index() + 1);
  wire::Message message;
  *message.mutable_directive() = state;
  for (Session& session : sessions_) {
    if (!session.server || lagging_servers.contains(*session.server)) continue;
    session.log_index = state.log_index();
    session.channel->send(message);
  }
}

void ScriptedCoordinator::accept_connection(std::unique_ptr<Connection> connection) {
  Session& session = sessions_.emplace_back();
  Channel::Handlers handlers;
  handlers.on_message = [this, &session](const Envelope& envelope) {
    handle_message(session, envelope.message);
  };
  session.channel =
      std::make_unique<Channel>(runtime_, std::move(connection), settings_, std::move(handlers));
}

void ScriptedCoordinator::handle_message(Session& session, const wire::Message& message) {
  wire::Message response;
  if (message.has_register_server()) {
    ServerRecord& record = records[message.register_server().server()];
    record.registrations.push_back(message.register_server());
    record.seals.clear();
    record.container.reset();
    if (!registration_status.is_ok()) {
      session.channel->respond_with_error(message.request_id(), registration_status);
      return;
    }
    session.server = message.register_server().server();
    session.log_index = state.log_index();
    *response.mutable_directive() = state;
    session.channel->respond(message.request_id(), response);
    return;
  }

  if (!session.server) return;
  ServerRecord& record = records[*session.server];
  const wire::ServerReport& report = message.server_report();
  for (const auto& seal : report.seals()) record.seals[seal.epoch()] = seal;
  for (const auto& container : report.containers()) record.container = container;
  record.capacity_bytes = report.capacity_bytes();
  ++record.report_count;
  if (!report.is_heartbeat()) return;
  ++record.heartbeat_count;
  session.channel->respond(message.request_id(), {});
  response.mutable_directive()->set_log_index(session.log_index);
  response.mutable_directive()->set_incarnation(state.incarnation());
  *response.mutable_directive()->mutable_suspected_servers() = state.suspected_servers();
  session.channel->send(response);
}

}  // namespace epochstore::server
