#include "epochstore/writer.h"

#include "client/api/commit_watch.h"
#include "client/epoch/epoch_tracker.h"
#include "client/library/library_thread.h"
#include "common/memory_reserve.h"

namespace epochstore {
namespace {

struct ObjectHandle {
  std::shared_ptr<Epoch::State> epoch;
  client::RankWriter::Object object;

  client::RankWriter& get_rank() const { return *epoch->object; }
  Status run(Task<Status> task) const { return epoch->run_update(std::move(task)); }
};

template <typename Writer>
Result<Writer> open_writer(const std::shared_ptr<Epoch::State>& epoch,
                           Task<Result<client::RankWriter::Object>> task) {
  Result<client::RankWriter::Object> object = epoch->run_update(std::move(task));
  RETURN_IF_ERROR(object);
  return Writer(std::make_shared<typename Writer::State>(ObjectHandle{epoch, *std::move(object)}));
}

Task<Result<CommitResult>> wait_for_decision([[maybe_unused]] std::shared_ptr<Client::State> owner,
                                             std::shared_ptr<client::RankSession> session) {
  co_return co_await client::EpochTracker::wait_for_decision(std::move(session));
}

// Returns the epoch's lock.
Result<std::unique_lock<std::recursive_timed_mutex>> finish_rank(Epoch::State& epoch) {
  auto lock = epoch.client->acquire_lock(epoch.mutex);
  RETURN_IF_ERROR(lock);
  RETURN_IF_ERROR(epoch.check_no_update());
  epoch.finish();
  return lock;
}

void run_deferred_updates(const Epoch::State& epoch,
                          std::span<const std::function<Status()>> updates) {
  client::RankWriter& rank = *epoch.object;
  Status status;
  try {
    for (const auto& update : updates) {
      if (status.is_ok()) status = update();
    }
  } catch (const std::bad_alloc&) {
    status = make_allocation_error();
  }
  if (!status.is_ok()) rank.abort_unfinished(status.to_string());
  rank.finish();
  std::ignore = epoch.client->run(epoch.client->get_dispatcher().call(
      client::EpochTracker::wait_for_decision(rank.get_session())));
}

}  // namespace

struct ArrayWriter::State : ObjectHandle {};
struct KeyValueWriter::State : ObjectHandle {};

const ArraySpec& ArrayWriter::get_spec() const { return state_->object->array.value(); }

bool ArrayWriter::is_spec_assumed() const { return state_->object->is_spec_assumed; }

Status ArrayWriter::fetch_spec() {
  return state_->run(state_->get_rank().fetch_spec(*state_->object));
}

Status ArrayWriter::write(const Selection& selection, const MemoryView& source) {
  return state_->run(state_->get_rank().write(*state_->object, selection, source));
}

Status ArrayWriter::punch(const Selection& selection) {
  return state_->run(state_->get_rank().punch(*state_->object, selection));
}

Status ArrayWriter::clear() { return state_->run(state_->get_rank().clear(*state_->object)); }

Status ArrayWriter::resize(const Shape& shape) {
  return state_->run(state_->get_rank().resize(*state_->object, shape));
}

Status KeyValueWriter::put(std::string_view key, std::string_view value) {
  return state_->run(state_->get_rank().put(*state_->object, key, value));
}

Status KeyValueWriter::put_many(std::span<const KeyValuePair> pairs) {
  return state_->run(state_->get_rank().put_many(*state_->object, pairs));
}

Status KeyValueWriter::delete_key(std::string_view key) {
  const std::string owned_key(key);
  return delete_keys({&owned_key, 1});
}

Status KeyValueWriter::delete_keys(std::span<const std::string> keys) {
  return state_->run(state_->get_rank().delete_keys(*state_->object, keys));
}

Status Epoch::State::check_no_update() const {
  if (!is_updating) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "epoch {} was called during one of its updates, such as from a signal handler",
                    object->get_epoch());
}

Status Epoch::State::make_finished_error() const {
  return make_error(ErrorCode::kEpochClosed, "epoch {} is closed: rank {} has called commit()",
                    object->get_epoch(), object->get_session()->rank);
}

void Epoch::State::finish() {
  if (background_end) return;
  if (deferred_updates.empty()) return object->finish();
  const Future<Status> end;
  Thread thread;
  const Status status = thread.start(
      [self = shared_from_this(), updates = std::exchange(deferred_updates, {}), end]() mutable {
        client::mark_background_thread();
        run_deferred_updates(*self, updates);
        // The process may exit once `end` is set.
        updates.clear();
        self.reset();
        end.set_value({});
      });
  if (!status.is_ok()) {
    object->abort_unfinished(status.to_string());
    return object->finish();
  }
  thread.detach();
  object->get_session()->is_commit_called = true;
  background_end = end;
}

void Epoch::State::abandon() {
  if (background_end) return;
  object->abandon();
  deferred_updates.clear();
}

Result<CommitResult> Epoch::State::wait_for_outcome() {
  const std::shared_ptr<client::RankSession>& session = object->get_session();
  Result<CommitResult> outcome =
      client->run(client->get_dispatcher().call(client::EpochTracker::wait_for_decision(session)));
  // Python would raise the exception of a signal since the last poll in place of the abort.
  if (client::is_abort(outcome.status())) RETURN_IF_ERROR(client->check_interrupt());
  if (outcome.status().code() == ErrorCode::kInterrupted) return outcome;
  RETURN_IF_ERROR(client->check_blocking_call());
  // The upload's files are deleted before the caller continues.
  const bool is_decided = outcome.is_ok() || client::is_abort(outcome.status());
  while (is_decided && background_end &&
         !background_end->wait_for(client::kInterruptPollInterval)) {
    RETURN_IF_ERROR(client->check_interrupt());
  }
  const auto lock = client->acquire_lock(mutex);
  RETURN_IF_ERROR(lock);
  session->observe_outcome(outcome);
  if (commit_watch) commit_watch->observe_outcome(outcome);
  return outcome;
}

Epoch::Epoch(std::shared_ptr<State> state) : state_(std::move(state)) {}

Epoch::Epoch(Epoch&&) noexcept = default;

Epoch& Epoch::operator=(Epoch&& other) noexcept {
  const Epoch previous(std::exchange(state_, std::move(other.state_)));
  return *this;
}

// Writers can outlive the handle, and must not keep the epoch open.
Epoch::~Epoch() {
  if (!state_ || state_->client->is_forked()) return;
  const std::scoped_lock lock(state_->mutex);
  state_->abandon();
}

EpochNumber Epoch::get_number() const { return state_->object->get_epoch(); }

Result<ArrayWriter> Epoch::require_array(std::string_view name, const ArraySpec& spec) {
  return open_writer<ArrayWriter>(state_, state_->object->require_array(name, spec));
}

Result<KeyValueWriter> Epoch::require_key_value(std::string_view name) {
  return open_writer<KeyValueWriter>(state_, state_->object->require_key_value(name));
}

Result<ArrayWriter> Epoch::open_array(std::string_view name) {
  return open_writer<ArrayWriter>(state_, state_->object->open_array(name));
}

Status Epoch::delete_object(std::string_view name) {
  return state_->run_update(state_->object->delete_object(name));
}

bool Epoch::is_discarding_updates() const { return state_->object->is_discarding_updates(); }

Result<bool> Epoch::discard_updates(std::string_view reason) {
  return state_->run_update(state_->object->discard_updates(std::string(reason)));
}

Status Epoch::check_conflict(bool uses_default_read_epoch) {
  return state_->run_update(state_->object->check_conflict(uses_default_read_epoch));
}

Result<std::vector<ObjectInfo>> Epoch::list_objects() {
  return state_->run_update(state_->object->list_objects());
}

Status Epoch::set_attribute(std::string_view object_name, std::string_view name,
                            const Attribute& value) {
  return state_->run_update(state_->object->set_attribute(object_name, name, value));
}

Status Epoch::delete_attribute(std::string_view object_name, std::string_view name) {
  return state_->run_update(state_->object->delete_attribute(object_name, name));
}

Result<CommitResult> Epoch::commit() {
  RETURN_IF_ERROR(state_->client->check_blocking_call());
  RETURN_IF_ERROR(finish_rank(*state_));
  return state_->wait_for_outcome();
}

Future<Result<CommitResult>> Epoch::commit_async() {
  const std::shared_ptr<client::RankSession>& session = state_->object->get_session();
  Future<Result<CommitResult>> future;
  if (const auto lock = finish_rank(*state_); lock.is_ok()) {
    state_->object->size_backlog();
    state_->client->publish_peak_margin();
    auto& watch = state_->commit_watch;
    if (!watch) watch = std::make_shared<client::CommitWatch>(state_->client, session);
    future = client::CommitWatch::make_future(watch);
  } else {
    future.set_value(lock.status());
    return future;
  }
  const auto start_wait = [owner = state_->client, session, future](const Status& /*end*/) {
    std::ignore = owner->run_async(wait_for_decision(owner, session), future);
  };
  if (state_->background_end) {
    state_->background_end->call_when_ready(start_wait);
  } else {
    start_wait({});
  }
  return future;
}

Status Epoch::abort(std::string_view reason) {
  const auto lock = state_->client->acquire_lock(state_->mutex);
  RETURN_IF_ERROR(lock);
  // This is safe during a suspended update, which then finds the epoch closed.
  return state_->client->run(state_->object->abort(reason));
}

}  // namespace epochstore
