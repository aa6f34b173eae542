#include "consensus/raft_core.h"

#include <algorithm>
#include <span>

// raft.h is C without a linkage guard, and its assertions define types inside sizeof.
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wkeyword-macro"
#define static_assert(...)
extern "C" {
#include <raft.h>
}
#undef static_assert
#pragma clang diagnostic pop

static_assert(RAFT_VERSION_NUMBER == 2201, "later versions of libraft change memory ownership");

namespace epochstore::consensus {
namespace {

using wire::VoterMessage;

constexpr unsigned kHeartbeatsPerElectionTimeout = 6;
constexpr unsigned kSnapshotTimeoutFactor = 4;
constexpr int kMaxElectionTimeoutFactor = 8;
constexpr uint64_t kMaxTrailingEntryCount = 64;
// The newest layout of each message; the library ignores the fields of later ones.
constexpr unsigned char kVoteVersion = 2;
constexpr unsigned char kAppendResultVersion = 2;

uint32_t get_voter(raft_id id) { return static_cast<uint32_t>(id - 1); }

raft_configuration make_configuration(uint32_t voter_count) {
  raft_configuration configuration;
  raft_configuration_init(&configuration);
  for (uint32_t voter = 0; voter < voter_count; ++voter) {
    const int result = raft_configuration_add(&configuration, get_raft_id(voter),
                                              std::to_string(voter).c_str(), RAFT_VOTER);
    EPOCHSTORE_CHECK(result == 0);
  }
  return configuration;
}

// The library takes ownership of the configuration.
raft_snapshot_metadata make_metadata(const wire::Snapshot& snapshot, uint32_t voter_count) {
  return {snapshot.index(), snapshot.term(), make_configuration(voter_count),
          kInitialPosition.index};
}

// The library needs only terms, so commands never pass through it. `batch` stands for their memory.
template <typename Entries>
std::vector<raft_entry> make_entries(const Entries& entries, void* batch) {
  std::vector<raft_entry> result;
  result.reserve(entries.size());
  for (const wire::Entry& entry : entries) {
    result.push_back({entry.term(), RAFT_COMMAND, {batch, 0}, batch});
  }
  return result;
}

}  // namespace

RaftCore::RaftCore(Runtime& runtime, const LogOptions& options, LogState& state)
    : runtime_(runtime),
      options_(options),
      state_(state),
      raft_(std::make_unique<raft>()),
      election_timeout_(options.election_timeout, kMaxElectionTimeoutFactor),
      last_heartbeats_(options.voter_count) {
  const int result = raft_init(raft_.get(), nullptr, nullptr, get_raft_id(options.voter),
                               std::to_string(options.voter).c_str());
  EPOCHSTORE_CHECK(result == 0);
  const auto timeout_ms =
      std::max(kHeartbeatsPerElectionTimeout,
               static_cast<unsigned>(options.election_timeout / std::chrono::milliseconds(1)));
  raft_seed(raft_.get(), static_cast<unsigned>(runtime.generate_random()));
  raft_set_election_timeout(raft_.get(), timeout_ms);
  raft_set_heartbeat_timeout(raft_.get(), timeout_ms / kHeartbeatsPerElectionTimeout);
  raft_set_install_snapshot_timeout(raft_.get(), timeout_ms * kSnapshotTimeoutFactor);
  raft_set_pre_vote(raft_.get(), true);
  raft_set_capacity_threshold(raft_.get(), 0);

  std::vector<raft_entry> entries = make_entries(state.entries, nullptr);
  raft_snapshot_metadata metadata = make_metadata(state.snapshot, options.voter_count);
  raft_event event{.type = RAFT_START};
  event.start = {state.term,        state.voted_for, &metadata,
                 state.first_index, entries.data(),  static_cast<unsigned>(entries.size())};
  run_step(event);
}

RaftCore::~RaftCore() { raft_close(raft_.get(), nullptr); }

uint64_t RaftCore::get_milliseconds() const {
  return static_cast<uint64_t>(runtime_.get_time().time_since_epoch() /
                               std::chrono::milliseconds(1));
}

void RaftCore::run_step(raft_event& event, VoterMessage* source) {
  const bool is_stale = event.type == RAFT_RECEIVE && source->term() < state_.term;
  raft_update update{};
  event.time = get_milliseconds();
  const int result = raft_step(raft_.get(), &event, &update);
  if (result != 0) runtime_.log(LogLevel::kError, "raft_step: {}", raft_strerror(result));
  EPOCHSTORE_CHECK(result == 0);
  state_.term = raft_current_term(raft_.get());
  state_.voted_for = raft_voted_for(raft_.get());

  if ((update.flags & (RAFT_UPDATE_ENTRIES)) != 0) {
    const uint64_t first_index = update.entries.index;
    if (first_index <= state_.get_last_index()) {
      runtime_.get_metrics().increment("raft_truncations_total");
    }
    state_.truncate_at(first_index);
    // The new entries are a suffix of the source's, or else the library's own barrier.
    const bool has_commands = source != nullptr && source->has_append();
    for (unsigned offset = 0; offset < update.entries.n; ++offset) {
      wire::Entry& entry = state_.entries.emplace_back();
      if (has_commands) {
        auto& commands = *source->mutable_append()->mutable_entries();
        entry = std::move(commands[commands.size() - static_cast<int>(update.entries.n - offset)]);
      }
      entry.set_term(update.entries.batch[offset].term);
      if (is_leader()) mark_own_entry();
    }
    raft_free(update.entries.batch[0].batch);
    output_.changed_index = std::min(output_.changed_index.value_or(first_index), first_index);
  }
  if ((update.flags & (RAFT_UPDATE_SNAPSHOT)) != 0) {
    raft_configuration_close(&update.snapshot.metadata.configuration);
    raft_free(update.snapshot.chunk.base);
    EPOCHSTORE_CHECK(source != nullptr);
    state_.replace_with_snapshot(std::move(*source->mutable_snapshot()));
    output_.has_received_snapshot = true;
  }
  for (const raft_message& message : std::span(update.messages.batch, update.messages.n)) {
    add_output_message(message, is_stale);
  }
}

void RaftCore::mark_own_entry() {
  wire::Entry& entry = state_.entries.back();
  if (own_origin_.term != state_.term) {
    own_origin_ = {state_.term, runtime_.generate_random() | 1};
    term_start_index_ = state_.get_last_index();
    entry.set_is_majority_restart(is_provisional_ || provisional_vote_term_ == state_.term);
  }
  entry.set_leader_id(own_origin_.leader_id);
}

void RaftCore::add_output_message(const raft_message& message, bool answers_stale_request) {
  VoterMessage encoded;
  encoded.set_term(state_.term);
  switch (message.type) {
    case RAFT_APPEND_ENTRIES: {
      const raft_append_entries& request = message.append_entries;
      VoterMessage::Append& append = *encoded.mutable_append();
      append.set_previous_index(request.prev_log_index);
      append.set_previous_term(request.prev_log_term);
      append.set_previous_leader_id(state_.find_origin(request.prev_log_index).value().leader_id);
      append.set_term_start_index(own_origin_.term == state_.term ? term_start_index_
                                                                  : state_.get_last_index() + 1);
      append.set_commit_index(request.leader_commit);
      // The follower rejects the append that follows omitted entries, which are then sent again.
      size_t byte_count = 0;
      for (unsigned offset = 1; offset <= request.n_entries; ++offset) {
        const wire::Entry& entry = state_.get_entry(request.prev_log_index + offset);
        byte_count += entry.command().size();
        if (offset > 1 && byte_count > options_.max_message_bytes) break;
        *append.add_entries() = entry;
      }
      break;
    }
    case RAFT_APPEND_ENTRIES_RESULT: {
      VoterMessage::AppendResult& result = *encoded.mutable_append_result();
      // The library leaves these fields uninitialized in the answer to a stale request, and the
      // sender, if it leads again, would count them as an acknowledgement.
      if (answers_stale_request) break;
      result.set_rejected_index(message.append_entries_result.rejected);
      result.set_last_index(message.append_entries_result.last_log_index);
      break;
    }
    case RAFT_REQUEST_VOTE:
      encoded.set_term(message.request_vote.term);
      encoded.mutable_vote()->set_last_index(message.request_vote.last_log_index);
      encoded.mutable_vote()->set_last_term(message.request_vote.last_log_term);
      encoded.mutable_vote()->set_is_pre_vote(message.request_vote.pre_vote);
      break;
    case RAFT_REQUEST_VOTE_RESULT: {
      const raft_request_vote_result& result = message.request_vote_result;
      // A pre-vote rejection echoes the candidate's term, which would hide a higher one from it.
      encoded.set_term(result.vote_granted ? result.term
                                           : std::max<uint64_t>(result.term, state_.term));
      encoded.mutable_vote_result()->set_is_granted(result.vote_granted);
      encoded.mutable_vote_result()->set_is_pre_vote(result.pre_vote);
      encoded.mutable_vote_result()->set_is_provisional(is_provisional_);
      break;
    }
    case RAFT_INSTALL_SNAPSHOT:
      if (state_.snapshot_bytes <= options_.max_message_bytes) {
        *encoded.mutable_snapshot() = state_.snapshot;
        encoded.mutable_snapshot()->set_state(state_.read_snapshot_state(0, state_.snapshot_bytes));
      } else {
        encoded = make_snapshot_part(0, 0);
      }
      break;
    case RAFT_TIMEOUT_NOW:
      return;  // RAFT_TRANSFER is not used, since it refuses commands while it lasts.
  }
  output_.messages.push_back({get_voter(message.server_id), std::move(encoded)});
}

VoterMessage RaftCore::make_snapshot_part(uint64_t offset, size_t max_bytes) const {
  VoterMessage message;
  message.set_term(state_.term);
  VoterMessage::SnapshotPart& part = *message.mutable_snapshot_part();
  part.set_index(state_.snapshot.index());
  part.set_term(state_.snapshot.term());
  part.set_leader_id(state_.snapshot.leader_id());
  part.set_total_bytes(state_.snapshot_bytes);
  part.set_offset(offset);
  part.set_data(state_.read_snapshot_state(offset, max_bytes));
  return message;
}

void RaftCore::receive_message(VoterMessage message) {
  const std::string address = std::to_string(message.sender());
  raft_message decoded{.server_id = get_raft_id(message.sender()),
                       .server_address = address.c_str()};
  raft_event event{.type = RAFT_RECEIVE};
  event.receive.message = &decoded;
  const bool was_leader = is_leader();
  if (message.has_append() || message.has_append_result()) adapt_election_timeout(message);

  switch (message.body_case()) {
    case VoterMessage::kAppend:
      receive_append(event, message);
      return;
    case VoterMessage::kAppendResult:
      decoded.type = RAFT_APPEND_ENTRIES_RESULT;
      decoded.append_entries_result = {kAppendResultVersion, message.term(),
                                       message.append_result().rejected_index(),
                                       message.append_result().last_index()};
      if (!should_accept_rejection(decoded)) return;
      break;
    case VoterMessage::kVote:
      decoded.type = RAFT_REQUEST_VOTE;
      decoded.request_vote = {kVoteVersion,
                              message.term(),
                              decoded.server_id,
                              message.vote().last_index(),
                              message.vote().last_term(),
                              message.vote().is_forced() || has_lost_leader(message.sender()),
                              message.vote().is_pre_vote()};
      break;
    case VoterMessage::kVoteResult:
      if (raft_->state != RAFT_CANDIDATE) return;
      if (message.vote_result().is_provisional() && message.term() == state_.term) {
        provisional_vote_term_ = state_.term;
      }
      decoded.type = RAFT_REQUEST_VOTE_RESULT;
      decoded.request_vote_result = {kVoteVersion, message.term(),
                                     message.vote_result().is_granted(),
                                     message.vote_result().is_pre_vote()};
      break;
    case VoterMessage::kSnapshot:
      if (message.snapshot().index() == 0 || message.snapshot().term() == 0) return;
      decoded.type = RAFT_INSTALL_SNAPSHOT;
      decoded.install_snapshot = {.term = message.term(),
                                  .last_index = message.snapshot().index(),
                                  .last_term = message.snapshot().term(),
                                  .conf = make_configuration(options_.voter_count),
                                  .conf_index = kInitialPosition.index};
      break;
    default:
      return;
  }
  run_step(event, &message);

  if (was_leader && message.has_append_result() && raft_->state == RAFT_FOLLOWER) {
    expire_election_timeout();
  }
}

// The library has no event for this. It adopts the term of a vote request, and refuses the vote if
// the candidate's log is empty.
void RaftCore::raise_term(uint64_t term, uint32_t sender) {
  const bool was_leader = is_leader();
  const size_t message_count = output_.messages.size();
  VoterMessage request;
  request.set_sender(sender);
  request.set_term(term);
  request.mutable_vote()->set_is_forced(true);
  receive_message(std::move(request));
  EPOCHSTORE_CHECK(state_.term == term && state_.voted_for == 0 && raft_->state == RAFT_FOLLOWER);
  output_.messages.resize(message_count);
  if (was_leader) expire_election_timeout();
}

// A restarted voter's new term deposes a healthy leader, which then campaigns at once.
void RaftCore::expire_election_timeout() { raft_->follower_state.randomized_election_timeout = 0; }

// On an overloaded host each election adds load, and the next leader stalls too.
void RaftCore::adapt_election_timeout(const VoterMessage& heartbeat) {
  const Duration previous_timeout = election_timeout_.get_timeout();
  const Duration now = runtime_.get_time().time_since_epoch();
  const Heartbeat previous =
      std::exchange(last_heartbeats_[heartbeat.sender()], {heartbeat.term(), now});
  // A restart changes the term, so a gap within one term was a stall.
  if (previous.term == heartbeat.term()) election_timeout_.record_silence(now - previous.time, now);
  if (election_timeout_.get_timeout() == previous_timeout) return;
  const auto timeout_ms =
      static_cast<unsigned>(election_timeout_.get_timeout() / std::chrono::milliseconds(1));
  raft_set_election_timeout(raft_.get(), std::max(kHeartbeatsPerElectionTimeout, timeout_ms));
  runtime_.get_metrics().increment("raft_timeout_changes_total");
  runtime_.log(LogLevel::kInfo, "the election timeout is now {} ms", timeout_ms);
}

void RaftCore::receive_append(raft_event& event, VoterMessage& message) {
  VoterMessage::Append& append = *message.mutable_append();
  auto& commands = *append.mutable_entries();
  // The library corrupts a compacted log when a request starts before the snapshot.
  if (append.previous_index() < state_.snapshot.index()) {
    const auto skipped_count = static_cast<int>(
        std::min<uint64_t>(commands.size(), state_.snapshot.index() - append.previous_index()));
    commands.DeleteSubrange(0, skipped_count);
    append.set_previous_index(state_.snapshot.index());
    append.set_previous_term(state_.snapshot.term());
  }
  if (append.previous_term() == 0 || std::ranges::count(commands, 0, &wire::Entry::term) != 0) {
    return;
  }

  std::vector<raft_entry> entries =
      make_entries(commands, commands.empty() ? nullptr : raft_malloc(1));
  event.receive.message->type = RAFT_APPEND_ENTRIES;
  event.receive.message->append_entries = {.term = message.term(),
                                           .prev_log_index = append.previous_index(),
                                           .prev_log_term = append.previous_term(),
                                           .leader_commit = append.commit_index(),
                                           .entries = entries.data(),
                                           .n_entries = static_cast<unsigned>(entries.size())};
  run_step(event, &message);
  stagger_election_timeout();
}

// Followers lose a leader at the same moment, and two close random timeouts split the vote. Evenly
// spaced ones have the same mean. The timeouts of later rounds stay random.
void RaftCore::stagger_election_timeout() {
  const std::optional<uint32_t> leader = get_leader();
  if (!leader || is_leader()) return;
  const uint32_t position =
      (options_.voter + options_.voter_count - *leader) % options_.voter_count;
  raft_->follower_state.randomized_election_timeout =
      raft_->election_timeout + raft_->election_timeout / options_.voter_count * position;
}

// A reordered rejection would break the library's invariant that match index < next index.
bool RaftCore::should_accept_rejection(raft_message& message) const {
  raft_append_entries_result& result = message.append_entries_result;
  raft_index match_index = 0;
  if (result.rejected == 0 || result.term != state_.term ||
      raft_match_index(raft_.get(), message.server_id, &match_index) != 0) {
    return true;
  }
  result.last_log_index = std::max(result.last_log_index, match_index);
  return result.rejected > match_index;
}

// The library refuses candidates until this voter's own randomized timeout fires, which delays
// failover and never happens during recovery.
bool RaftCore::has_lost_leader(uint32_t candidate) const {
  return raft_->state == RAFT_FOLLOWER &&
         (get_leader() == candidate ||
          get_milliseconds() >= raft_->election_timer_start + raft_->election_timeout);
}

void RaftCore::submit_entry(std::string command) {
  VoterMessage source;
  wire::Entry& entry = *source.mutable_append()->add_entries();
  entry.set_term(state_.term);
  entry.set_command(std::move(command));
  std::vector<raft_entry> entries = make_entries(source.append().entries(), raft_malloc(1));
  raft_event event{.type = RAFT_SUBMIT};
  event.submit = {entries.data(), 1};
  run_step(event, &source);
}

void RaftCore::handle_timeout() {
  // With entries that are not yet durable, the library would wait for another whole timeout.
  if (raft_->state == RAFT_FOLLOWER && raft_->last_stored < state_.get_last_index()) return;
  raft_event event{.type = RAFT_TIMEOUT};
  run_step(event);
}

void RaftCore::confirm_entries(uint64_t durable_index) {
  if (durable_index <= raft_->last_stored) return;
  raft_event event{.type = RAFT_PERSISTED_ENTRIES};
  event.persisted_entries.index = durable_index;
  run_step(event);
}

void RaftCore::confirm_snapshot() {
  raft_event event{.type = RAFT_PERSISTED_SNAPSHOT};
  event.persisted_snapshot = {make_metadata(state_.snapshot, options_.voter_count), 0, true};
  run_step(event);
}

void RaftCore::compact_log(uint64_t index, BufferList snapshot) {
  state_.snapshot.set_term(state_.get_entry(index).term());
  state_.snapshot.set_leader_id(state_.get_entry(index).leader_id());
  state_.snapshot.set_index(index);
  state_.set_snapshot_state(std::move(snapshot));
  const uint64_t trailing_count =
      std::min(kMaxTrailingEntryCount, options_.snapshot_entry_count / 4);
  for (; state_.first_index + trailing_count <= index; ++state_.first_index) {
    state_.entries.pop_front();
  }

  raft_event event{.type = RAFT_SNAPSHOT};
  event.snapshot = {make_metadata(state_.snapshot, options_.voter_count),
                    static_cast<unsigned>(trailing_count)};
  run_step(event);
}

RaftOutput RaftCore::take_output() { return std::exchange(output_, {}); }

bool RaftCore::is_leader() const { return raft_->state == RAFT_LEADER; }

std::optional<uint32_t> RaftCore::get_leader() const {
  if (is_leader()) return options_.voter;
  if (raft_->state != RAFT_FOLLOWER || raft_->follower_state.current_leader.id == 0) return {};
  return get_voter(raft_->follower_state.current_leader.id);
}

uint64_t RaftCore::get_commit_index() const { return raft_commit_index(raft_.get()); }

uint64_t RaftCore::get_durable_index() const { return raft_->last_stored; }

uint64_t RaftCore::get_stored_index(uint32_t voter) const {
  if (voter == options_.voter) return get_durable_index();
  raft_index match_index = 0;
  return raft_match_index(raft_.get(), get_raft_id(voter), &match_index) == 0 ? match_index : 0;
}

Duration RaftCore::get_time_to_timeout() const {
  return std::chrono::milliseconds(static_cast<int64_t>(raft_timeout(raft_.get())) -
                                   static_cast<int64_t>(get_milliseconds()));
}

}  // namespace epochstore::consensus
