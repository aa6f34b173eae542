#include "consensus/replicated_log.h"

#include <absl/container/inlined_vector.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <limits>

#include "consensus/log_file.h"
#include "consensus/majority_restart.h"
#include "consensus/raft_core.h"
#include "consensus/recovery.h"
#include "consensus/snapshot_receiver.h"

namespace epochstore::consensus {
namespace {

using wire::VoterMessage;

constexpr int kTicksPerElectionTimeout = 6;
constexpr auto kMinTickInterval = std::chrono::milliseconds(1);
constexpr size_t kMaxOutboxMessageCount = 4096;
// Committed entries apply in steps of this part of max_message_bytes, so that heartbeats go out
// between them.
constexpr size_t kApplyStepsPerMessage = 32;
// Compaction also starts after this many command bytes, or after the snapshot's size if larger.
constexpr size_t kCompactionBytes = size_t{16} << 20;
constexpr uint64_t kMaxSnapshotSizeFactor = 16;
// A compaction would restart a snapshot transfer, so it waits until no part has been requested for
// this many election timeouts, or until the log has this multiple of its usual size.
constexpr int kTransferTimeoutFactor = 8;
constexpr uint64_t kMaxCompactionDelayFactor = 16;
// At each start, libraft prints two indexes and two terms into a buffer of 64 bytes. A first
// snapshot's index and term must therefore have at most 21 digits together.
constexpr uint64_t kMaxFirstIndex = 9'900'000'000'000;
constexpr uint64_t kFirstIndexPerTerm = 100'000;
// A majority restart skips a whole era of terms, which an old disk may have forgotten. Its entries
// thus replace those of the absent voters, and those can tell that they may lose committed ones.
constexpr uint64_t kTermsPerEra = 1000;
// On a full drive, the interval between attempts to write, and between the compactions that show
// whether the state has shrunk.
constexpr auto kSpaceCheckInterval = std::chrono::seconds(1);
constexpr int kResponsiveVoterTimeoutFactor = 8;
constexpr uint64_t kNoIndex = std::numeric_limits<uint64_t>::max();

// Connects a RaftCore to the disk, the clock and the listener, and applies the recovery rule. The
// core keeps running during disk writes, so that a slow disk does not cause an election.
class RaftLog final : public ReplicatedLog {
 public:
  RaftLog(Runtime& runtime, Disk& disk, const LogOptions& options, LogListener& listener,
          LoadedLog loaded)
      : runtime_(runtime),
        options_(options),
        listener_(listener),
        state_(std::move(loaded.state)),
        file_(disk, options_),
        space_reports_(options.voter_count),
        snapshot_receiver_(options.election_timeout),
        confirmation_(options.voter_count),
        restart_(options),
        is_intact_(!loaded.is_damaged && !is_empty()) {
    file_.raise_version(loaded.version);
    start_recovery();
    schedule_tick(Duration::zero());
  }

  void submit_command(std::string command) override {
    // The listener learns of a lost leadership one loop iteration after the core.
    if (!is_leading(announced_term_) || has_failed_) return;
    core_->submit_entry(std::move(command));
    handle_core_output();
  }

  void receive_message(std::string_view encoded) override {
    VoterMessage message;
    if (has_failed_ || !message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size())) ||
        message.voter_count() != options_.voter_count || message.sender() >= options_.voter_count ||
        message.sender() == options_.voter) {
      runtime_.get_metrics().increment("raft_invalid_messages_total");
      return;
    }
    if (is_awaiting_space_) return;
    space_reports_[message.sender()] = {message.space(), runtime_.get_time()};
    if (message.has_append()) record_leader_term(message.term());
    if (message.has_probe() || message.has_probe_result()) {
      receive_probe_or_answer(message);
    } else if (!core_ || is_installing_) {
      return;
    } else if (message.has_snapshot_request()) {
      send_snapshot_part(message);
    } else if (message.has_snapshot_part()) {
      receive_snapshot_part(message);
    } else if (message.has_append() && message.term() >= state_.term &&
               has_diverged(state_, get_known_commit_index(), message)) {
      salvage_log_if_due(message.term());
      discard_log(message.sender());
    } else if (!is_vote_for_incomplete_log(message)) {
      deliver_to_core(std::move(message));
    }
  }

  void request_snapshot() override { is_snapshot_requested_ = true; }

  void raise_file_version(uint32_t cluster_version) override {
    // A finalization is followed by a compaction and a new log by entries, but a received snapshot
    // may remain the last record.
    if (file_.raise_version(cluster_version) && applied_index_ == state_.snapshot.index()) {
      request_record();
    }
  }

  bool has_applied_current_term() const override {
    const std::optional<EntryOrigin> origin = state_.find_origin(applied_index_);
    return origin && origin->term == state_.term;
  }

  void clear_salvage() override {
    if (!state_.salvage.empty()) replace_salvage({});
  }

  bool is_empty() const override { return state_.get_position() == kInitialPosition; }

  Status install_first_snapshot(uint64_t index, std::string snapshot) override {
    EPOCHSTORE_CHECK(is_empty());
    if (index < kFirstIndexPerTerm || index > kMaxFirstIndex) {
      return make_error(ErrorCode::kLimitExceeded, "log_index is {}; expected {} to {}", index,
                        kFirstIndexPerTerm, kMaxFirstIndex);
    }
    const uint64_t term = index / kFirstIndexPerTerm;
    wire::Snapshot first;
    first.set_index(index);
    first.set_term(term);
    first.set_state(std::move(snapshot));
    state_.replace_with_snapshot(std::move(first));
    state_.term = std::max(state_.term + 1, term);
    state_.voted_for = 0;
    start_recovery();
    return {};
  }

  void change_voter_count(uint32_t voter_count, bool is_change_fenced) override {
    has_grown_ = is_change_fenced && voter_count > options_.voter_count && !recovery_ &&
                 !provisional_position_;
    options_.voter_count = voter_count;
    space_reports_.assign(voter_count, {});
    confirmation_ = TermConfirmation(voter_count);
    restart_ = MajorityRestart(options_);
    start_recovery();
  }

  const LogState& get_state() const override { return state_; }

  std::optional<uint32_t> get_leader() const override {
    return core_ && !is_awaiting_space_ ? core_->get_leader() : std::nullopt;
  }

  uint64_t get_term() const override { return state_.term; }

  uint64_t get_stored_index(uint32_t voter) const override {
    return core_ ? core_->get_stored_index(voter) : 0;
  }

  std::optional<std::string> describe_recovery() const override {
    if (!recovery_ || is_awaiting_creation()) return std::nullopt;
    if (const auto& required = recovery_->get_required_position(); required && has_new_term_) {
      return fmt::format("recovering: waits for log index {} from a leader; has index {}",
                         required->index, state_.get_last_index());
    }
    return fmt::format("recovering: waits for answers from {} of coordinators {}{}",
                       recovery_->get_missing_answer_count(), recovery_->get_missing_voters(),
                       describe_majority_restart());
  }

  bool is_awaiting_space() const override { return is_awaiting_space_; }

  LogSpace get_majority_space() const override {
    const Time min_time =
        runtime_.get_time() - kResponsiveVoterTimeoutFactor * options_.election_timeout;
    absl::InlinedVector<uint64_t, 8> free_bytes = {subtract_later_entries(describe_space())};
    size_t unfilled_count = file_.is_drive_full() ? 0 : 1;
    for (const auto& [report, time] : space_reports_) {
      if (time < min_time) continue;
      free_bytes.push_back(subtract_later_entries(report));
      unfilled_count += report.is_drive_full() ? 0 : 1;
    }
    const size_t quorum = std::min<size_t>(options_.voter_count / 2 + 1, free_bytes.size());
    std::ranges::sort(free_bytes, std::greater());
    return {free_bytes[quorum - 1], unfilled_count < quorum};
  }

 private:
  struct ReceivedSpaceReport {
    wire::SpaceReport report;
    Time time = Time::min();
  };

  struct DurableState {
    uint64_t term = 0;
    uint64_t voted_for = 0;
    LogPosition position;
  };

  void start_recovery() {
    core_.reset();
    outbox_.clear();
    provisional_position_.reset();
    needs_replacement_ = true;
    is_installing_ = has_new_term_ = false;
    recovery_.emplace(options_.voter, options_.voter_count, state_.get_position(),
                      runtime_.generate_random());
    start_writing();
    schedule_delivery();
  }

  // This voter has `term`, or is about to adopt it, so it stores no entry of an earlier leader.
  void salvage_log_if_due(uint64_t term) {
    const uint64_t era = term / kTermsPerEra;
    if (is_empty() || era <= std::max(salvaged_era_, state_.get_position().term / kTermsPerEra)) {
      return;
    }
    salvaged_era_ = era;
    replace_salvage(state_.salvage + listener_.salvage_log(state_));
  }

  // The next record has it.
  void replace_salvage(std::string salvage) {
    has_unwritten_salvage_ |= salvage != state_.salvage;
    state_.salvage = std::move(salvage);
  }

  // The voter then catches up like one with an empty disk.
  void discard_log(uint32_t leader) {
    runtime_.get_metrics().increment("raft_discarded_logs_total");
    runtime_.log(LogLevel::kWarning,
                 "discarding the log up to index {}: coordinator {} leads without some of its "
                 "entries, which an old disk had lost when a majority restarted",
                 state_.get_last_index(), leader);
    state_.replace_with_snapshot(LogState().snapshot);
    applied_index_ = kInitialPosition.index;
    needs_state_reset_ = true;
    is_intact_ = false;
    start_recovery();
  }

  wire::SpaceReport describe_space() const {
    wire::SpaceReport report;
    report.set_free_bytes(file_.get_free_bytes());
    report.set_last_index(durable_.position.index);
    report.set_is_drive_full(file_.is_drive_full());
    return report;
  }

  uint64_t subtract_later_entries(const wire::SpaceReport& report) const {
    uint64_t free_bytes = report.free_bytes();
    for (uint64_t index = std::max(report.last_index() + 1, state_.first_index);
         index <= state_.get_last_index() && free_bytes > 0; ++index) {
      free_bytes -=
          std::min(free_bytes, kMaxGrowthFactor * state_.get_entry(index).command().size());
    }
    return free_bytes;
  }

  bool has_low_space() const {
    return file_.is_drive_full() && file_.get_free_bytes() < options_.reserve_bytes / 4 * 3;
  }

  uint64_t get_known_commit_index() const {
    return std::max({applied_index_, state_.snapshot.index(), core_->get_commit_index()});
  }

  bool can_restart() const { return is_intact_ && !is_empty() && !get_leader(); }

  std::string describe_majority_restart() const {
    if (!restart_.has_majority()) return "";
    if (!restart_.is_due(runtime_.get_time())) return ", or soon resumes with a majority";
    const Status approval = listener_.approve_log(state_);
    return approval.is_ok() ? ", or for the approval of another coordinator's longer log"
                            : ", because " + approval.message();
  }

  // On intact disks this is plain Raft. The provisional votes make the listener handle the rest.
  void restart_with_majority_if_due() {
    const Time now = runtime_.get_time();
    restart_.update_majority((recovery_ || provisional_position_) && can_restart(), now);
    if (!restart_.is_due(now) || is_writing_) return;
    const std::optional<LogPosition> position = restart_.find_approved_position(
        state_.get_position(), listener_.approve_log(state_).is_ok());
    if (!position || position == provisional_position_) return;
    runtime_.log(LogLevel::kWarning, "resuming with a bare majority at log index {}",
                 position->index);
    runtime_.get_metrics().increment("raft_provisional_recoveries_total");
    recovery_.reset();
    provisional_position_ = position;
    if (!core_) core_.emplace(runtime_, options_, state_);
    core_->set_provisional(true);
    provisional_term_ =
        std::max(state_.term + 1, (position->term / kTermsPerEra + 2) * kTermsPerEra);
    core_->raise_term(provisional_term_, /*sender=*/(options_.voter + 1) % options_.voter_count);
    handle_core_output();
  }

  bool is_leading(uint64_t term) const {
    return core_ && core_->is_leader() && state_.term == term && !is_awaiting_space_;
  }

  bool is_vote_durable() const {
    return durable_.term == state_.term && durable_.voted_for == state_.voted_for;
  }

  void record_leader_term(uint64_t term) {
    confirmation_.record_leader_term(term);
    has_grown_ = false;
  }

  bool is_term_confirmed() const { return confirmation_.is_confirmed(state_.term); }

  bool is_vote_for_incomplete_log(const VoterMessage& message) const {
    if (!message.has_vote() ||
        LogPosition{message.vote().last_term(), message.vote().last_index()} >=
            (recovery_ ? recovery_->get_required_position() : provisional_position_)) {
      return false;
    }
    runtime_.get_metrics().increment("raft_recovery_refused_votes_total");
    return true;
  }

  void deliver_to_core(VoterMessage message) {
    salvage_log_if_due(message.has_append() || message.has_snapshot() ? message.term()
                                                                      : state_.term);
    core_->receive_message(std::move(message));
    handle_core_output();
    if (!recovery_ && core_->get_time_to_timeout() <= Duration::zero() && !core_->is_leader()) {
      schedule_tick(Duration::zero());
    }
  }

  void send_snapshot_part(const VoterMessage& message) {
    const VoterMessage::SnapshotRequest& request = message.snapshot_request();
    if (!is_leading(message.term()) || request.index() != state_.snapshot.index() ||
        request.offset() >= state_.snapshot_bytes) {
      return;
    }
    transfer_end_time_ = runtime_.get_time() + kTransferTimeoutFactor * options_.election_timeout;
    runtime_.get_metrics().increment("raft_snapshot_parts_total");
    enqueue_message({message.sender(),
                     core_->make_snapshot_part(request.offset(), options_.max_message_bytes)});
  }

  void receive_snapshot_part(const VoterMessage& part) {
    if (part.term() < state_.term || part.snapshot_part().index() <= state_.snapshot.index()) {
      return;
    }
    std::optional<VoterMessage> result = snapshot_receiver_.add_part(part, runtime_.get_time());
    if (!result) return;
    if (result->has_snapshot()) {
      deliver_to_core(*std::move(result));
    } else {
      enqueue_message({part.sender(), *std::move(result)});
    }
  }

  void receive_probe_or_answer(const VoterMessage& message) {
    const bool has_higher_term = message.term() > state_.term;
    if (has_higher_term) {
      if (is_installing_) return;  // The core accepts no event, and the sender probes again.
      raise_term(message.term(), message.sender());
    }
    const bool was_confirmed = is_term_confirmed();
    confirmation_.record_stored_term(message.sender(), message.term());
    if (message.has_probe()) {
      answer_probe(message);
    } else {
      restart_.record_answer(message, runtime_.get_time());
      if (recovery_) recovery_->add_answer(message, runtime_.generate_random());
    }
    advance_recovery();
    // The tick probes with the new term, or handles a timeout that awaited the confirmation.
    if (has_higher_term || (!was_confirmed && is_term_confirmed())) schedule_tick(Duration::zero());
  }

  void raise_term(uint64_t term, uint32_t sender) {
    if (core_) {
      core_->raise_term(term, sender);
      handle_core_output();
      return;
    }
    state_.term = term;
    state_.voted_for = 0;
    start_writing();
  }

  void send_probes() {
    VoterMessage probe;
    probe.set_term(state_.term);
    probe.mutable_probe()->set_nonce(recovery_ ? recovery_->get_nonce() : 0);
    probe.mutable_probe()->set_requests_approval(restart_.is_due(runtime_.get_time()));
    for (uint32_t voter = 0; voter < options_.voter_count; ++voter) {
      if (voter != options_.voter) enqueue_message({voter, probe});
    }
  }

  void answer_probe(const VoterMessage& probe) {
    VoterMessage answer;
    answer.set_term(state_.term);
    answer.mutable_probe_result()->set_nonce(probe.probe().nonce());
    answer.mutable_probe_result()->set_last_term(state_.get_position().term);
    answer.mutable_probe_result()->set_last_index(state_.get_position().index);
    answer.mutable_probe_result()->set_has_grown(has_grown_);
    answer.mutable_probe_result()->set_can_restart(can_restart());
    answer.mutable_probe_result()->set_is_log_approved(probe.probe().requests_approval() &&
                                                       can_restart() &&
                                                       listener_.approve_log(state_).is_ok());
    enqueue_message({probe.sender(), std::move(answer)});
  }

  // A vote that this voter has lost is at most in the new term, where the vote for itself prevents
  // a second one. A lost acknowledgement is in a lower term. The voters that answer the next round
  // refuse that term's leader from then on, so their positions cover all that it can commit.
  void enter_new_term() {
    has_new_term_ = true;
    ++state_.term;
    state_.voted_for = get_raft_id(options_.voter);
    recovery_.emplace(options_.voter, options_.voter_count, state_.get_position(),
                      runtime_.generate_random());
    start_writing();
    send_probes();
  }

  // libraft elects an only voter as soon as its core starts, which would create the log.
  bool is_awaiting_creation() const {
    return options_.voter_count == 1 && is_empty() && !listener_.may_create_log();
  }

  void advance_recovery() {
    if (!recovery_ || is_awaiting_creation() || !recovery_->get_required_position()) return;
    if (!has_new_term_) {
      if (is_term_confirmed()) enter_new_term();
      return;
    }
    if (!core_) {
      if (!is_vote_durable()) return;
      core_.emplace(runtime_, options_, state_);
      handle_core_output();
    }
    const LogPosition position = std::min(durable_.position, state_.get_position());
    if (!is_installing_ && position >= recovery_->get_required_position()) {
      recovery_.reset();
      is_intact_ = true;
      runtime_.log(LogLevel::kInfo, "recovered at log index {}", position.index);
    }
  }

  void schedule_tick(Duration delay) {
    tick_timer_ = runtime_.start_timer(delay, [this] { handle_tick(); });
  }

  bool may_campaign() const {
    return !is_installing_ && state_.get_position() >= provisional_position_ &&
           (!is_empty() || listener_.may_create_log());
  }

  void handle_tick() {
    if (has_failed_ || is_awaiting_space_) return;
    retry_allocation_if_due();
    advance_recovery();
    restart_with_majority_if_due();
    if (provisional_position_ && !get_leader()) send_probes();
    Duration delay = options_.election_timeout / kTicksPerElectionTimeout;
    const bool is_timeout_due = core_ && core_->get_time_to_timeout() <= Duration::zero();
    if (recovery_ || (is_timeout_due && !is_term_confirmed())) {
      send_probes();
    } else if (may_campaign()) {
      if (is_timeout_due) {
        core_->handle_timeout();
        handle_core_output();
        send_messages();  // A heartbeat must not wait for another loop iteration.
      }
      delay = std::min(delay, core_->get_time_to_timeout());
    }
    schedule_tick(std::max<Duration>(delay, kMinTickInterval));
  }

  void handle_core_output() {
    if (core_->is_leader() && leader_term_ != state_.term) {
      // Entries of earlier terms commit only behind an entry of this one.
      leader_term_ = state_.term;
      record_leader_term(state_.term);
      core_->submit_entry({});
      first_leader_index_ = state_.get_last_index();
      runtime_.get_metrics().increment("raft_elections_total");
    }
    RaftOutput output = core_->take_output();
    unwritten_index_ = std::min(unwritten_index_, output.changed_index.value_or(kNoIndex));
    if (output.has_received_snapshot) is_installing_ = needs_replacement_ = true;
    for (OutgoingMessage& message : output.messages) enqueue_message(std::move(message));
    start_writing();
    schedule_delivery();
  }

  void enqueue_message(OutgoingMessage outgoing) {
    if (outbox_.size() >= kMaxOutboxMessageCount) return;
    outgoing.message.set_sender(options_.voter);
    outgoing.message.set_voter_count(options_.voter_count);
    *outgoing.message.mutable_space() = describe_space();
    outbox_.push_back(std::move(outgoing));
    schedule_delivery();
  }

  void start_writing() {
    if (is_writing_ || has_failed_ || !has_unwritten_state()) return;
    is_writing_ = true;
    tasks_.spawn(write_log());
  }

  bool has_unwritten_state() const {
    return needs_replacement_ || unwritten_index_ != kNoIndex || !is_vote_durable();
  }

  wire::LogRecord take_unwritten_state() {
    wire::LogRecord record;
    record.set_term(state_.term);
    record.set_voted_for(state_.voted_for);
    record.set_first_index(std::min(unwritten_index_, state_.get_last_index() + 1));
    if (needs_replacement_) {
      *record.mutable_snapshot() = state_.snapshot;
      record.set_first_index(state_.snapshot.index() + 1);
    }
    for (uint64_t index = record.first_index(); index <= state_.get_last_index(); ++index) {
      *record.add_entries() = state_.get_entry(index);
    }
    if (has_unwritten_salvage_ || (needs_replacement_ && !state_.salvage.empty())) {
      record.set_salvage(state_.salvage);
    }
    needs_replacement_ = has_unwritten_salvage_ = false;
    unwritten_index_ = kNoIndex;
    return record;
  }

  Task<> write_log() {
    while (has_unwritten_state()) {
      const DurableState written{state_.term, state_.voted_for, state_.get_position()};
      const bool is_received_snapshot = is_installing_;
      const bool is_replacement = needs_replacement_;
      BufferList snapshot_state = is_replacement ? state_.snapshot_state : BufferList();
      const Status status =
          co_await file_.write_record(take_unwritten_state(), std::move(snapshot_state));
      if (status.code() == ErrorCode::kNoSpace && !is_replacement) {
        runtime_.get_metrics().increment("raft_full_drive_replacements_total");
        needs_replacement_ = is_short_of_space_ = true;
        if (core_ && !is_installing_) compact_log_if_due();
        continue;
      }
      if (status.code() == ErrorCode::kNoSpace) {
        suspend_voter(status);
        needs_replacement_ = true;
        co_await runtime_.sleep_for(kSpaceCheckInterval);
        continue;
      }
      if (!status.is_ok()) {
        has_failed_ = true;
        runtime_.stop_with_error(status);
        co_return;
      }
      if (is_awaiting_space_) resume_voter();
      durable_ = written;
      if (is_received_snapshot && is_installing_) {
        is_installing_ = false;
        core_->confirm_snapshot();
        runtime_.get_metrics().increment("raft_snapshot_installs_total");
      } else if (core_ && !is_installing_) {
        // Entries that were replaced during the write are not durable yet.
        core_->confirm_entries(std::min(written.position.index, unwritten_index_ - 1));
      }
      if (core_) handle_core_output();
      advance_recovery();
      schedule_delivery();
    }
    is_writing_ = false;
  }

  // Each write tries to allocate the reserve, so an idle voter writes an empty record.
  void retry_allocation_if_due() {
    const Time now = runtime_.get_time();
    if (!has_low_space() || now < next_allocation_time_) return;
    next_allocation_time_ = now + kSpaceCheckInterval;
    request_record();
  }

  // Writes a record even if the state is unchanged.
  void request_record() {
    unwritten_index_ = std::min(unwritten_index_, state_.get_last_index() + 1);
    start_writing();
  }

  void suspend_voter(const Status& error) {
    if (std::exchange(is_awaiting_space_, true)) return;
    runtime_.log(LogLevel::kWarning, "waiting for free space: {}", error.message());
    schedule_delivery();
  }

  void resume_voter() {
    is_awaiting_space_ = false;
    runtime_.log(LogLevel::kInfo, "the drive has space for the log again");
    // If the core still leads, the listener's next leadership begins after all present entries.
    first_leader_index_ = state_.get_last_index();
    schedule_tick(Duration::zero());
  }

  void schedule_delivery() {
    if (delivery_timer_) return;
    delivery_timer_ = runtime_.start_timer(Duration::zero(), [this] {
      delivery_timer_.reset();
      if (has_failed_) return;
      send_messages();
      apply_entries();
    });
  }

  void send_messages() {
    if (!is_vote_durable()) return;
    for (const OutgoingMessage& outgoing : std::exchange(outbox_, {})) {
      listener_.send_message(outgoing.voter, outgoing.message.SerializeAsString());
    }
  }

  void apply_entries() {
    if (announced_term_ != 0 && !is_leading(announced_term_)) {
      announced_term_ = 0;
      listener_.change_leadership(false);
    }
    if (std::exchange(needs_state_reset_, false)) listener_.reset_state();
    if (!core_ || is_installing_) return;
    if (applied_index_ < state_.snapshot.index()) {
      applied_index_ = state_.snapshot.index();
      listener_.restore_snapshot(applied_index_, concatenate_buffers(state_.snapshot_state).view());
      file_.set_pending_bytes(listener_.estimate_pending_growth());
    }
    for (size_t step_bytes = 0; applied_index_ < core_->get_commit_index();) {
      if (step_bytes > options_.max_message_bytes / kApplyStepsPerMessage) {
        schedule_delivery();
        break;
      }
      const wire::Entry& entry = state_.get_entry(++applied_index_);
      if (entry.is_majority_restart()) {
        listener_.apply_majority_restart(applied_index_, entry.leader_id());
      }
      const std::string& command = entry.command();
      step_bytes += command.size();
      applied_bytes_ += command.size();
      if (!command.empty()) listener_.apply_command(applied_index_, command);
    }
    // That term's leader has logged the restart, or was elected by recovered voters alone.
    if (provisional_position_ &&
        state_.find_origin(applied_index_).value().term > provisional_term_) {
      provisional_position_.reset();
      core_->set_provisional(false);
    }
    if (announced_term_ == 0 && is_leading(leader_term_) && applied_index_ >= first_leader_index_) {
      announced_term_ = leader_term_;
      listener_.change_leadership(true);
    }
    compact_log_if_due();
  }

  void compact_log_if_due() {
    const uint64_t factor =
        runtime_.get_time() < transfer_end_time_ ? kMaxCompactionDelayFactor : 1;
    // A snapshot's cost per entry must not grow with the size of the state.
    const uint64_t size_factor =
        std::clamp<uint64_t>(state_.snapshot_bytes >> 20, 1, kMaxSnapshotSizeFactor);
    const bool is_due = is_short_of_space_ || is_snapshot_requested_ ||
                        (has_low_space() && runtime_.get_time() >= next_space_check_time_) ||
                        (applied_index_ - state_.snapshot.index()) / factor / size_factor >=
                            std::max<uint64_t>(1, options_.snapshot_entry_count) ||
                        applied_bytes_ / factor > std::max(kCompactionBytes, state_.snapshot_bytes);
    if (!is_due ||
        applied_index_ > std::min(core_->get_durable_index(), core_->get_commit_index()) ||
        applied_index_ <= state_.snapshot.index()) {
      return;
    }
    core_->compact_log(applied_index_, listener_.save_snapshot());
    file_.set_pending_bytes(listener_.estimate_pending_growth());
    applied_bytes_ = 0;
    is_short_of_space_ = false;
    is_snapshot_requested_ = false;
    next_space_check_time_ =
        runtime_.get_time() + static_cast<int>(size_factor) * kSpaceCheckInterval;
    needs_replacement_ = true;
    runtime_.get_metrics().increment("raft_compactions_total");
    runtime_.get_metrics().set_gauge("raft_snapshot_bytes",
                                     static_cast<double>(state_.snapshot_bytes));
    handle_core_output();
  }

  Runtime& runtime_;
  LogOptions options_;
  LogListener& listener_;
  LogState state_;
  LogFile file_;
  std::vector<ReceivedSpaceReport> space_reports_;  // By voter, from its last message.
  Time next_allocation_time_ = Time::min();
  Time next_space_check_time_ = Time::min();
  SnapshotReceiver snapshot_receiver_;
  Time transfer_end_time_ = Time::min();  // Until then, a follower is reading the snapshot.
  TermConfirmation confirmation_;
  MajorityRestart restart_;
  bool is_intact_;  // False from a start with an empty or damaged log until the end of recovery.
  bool has_grown_ = false;  // See wire::VoterMessage::ProbeResult.
  // From a majority restart until a later term commits. The voter elects no log below it.
  std::optional<LogPosition> provisional_position_;
  uint64_t provisional_term_ = 0;
  uint64_t salvaged_era_ = 0;  // The last for which this process has called salvage_log().
  std::optional<ProbeRounds> recovery_;  // Empty once recovery has ended.
  bool has_new_term_ = false;
  std::optional<RaftCore> core_;  // Starts after the first round in the new term.

  DurableState durable_;
  uint64_t unwritten_index_ = kNoIndex;
  // True at first: after a process crash, what was loaded may be neither synced nor well ended.
  bool needs_replacement_ = true;
  bool has_unwritten_salvage_ = false;
  bool is_snapshot_requested_ = false;
  bool is_short_of_space_ = false;  // Until the next compaction.
  bool is_awaiting_space_ = false;
  bool is_writing_ = false;
  bool is_installing_ = false;
  bool needs_state_reset_ = false;
  bool has_failed_ = false;

  std::vector<OutgoingMessage> outbox_;
  uint64_t applied_index_ = kInitialPosition.index;
  size_t applied_bytes_ = 0;  // Since the last compaction.
  uint64_t leader_term_ = 0;  // The last term that this voter won.
  uint64_t first_leader_index_ = 0;
  uint64_t announced_term_ = 0;  // The term in which the listener believes that it leads, or 0.

  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<Timer> delivery_timer_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<ReplicatedLog>>> ReplicatedLog::open(Runtime& runtime, Disk& disk,
                                                                 LogOptions options,
                                                                 LogListener& listener) {
  Result<LoadedLog> loaded = co_await load_log(disk);
  CO_RETURN_IF_ERROR(loaded);
  if (loaded->is_damaged) {
    if (options.voter_count == 1) {
      co_return make_error(ErrorCode::kCorruption,
                           "the log is damaged after index {}, and no other coordinator has a copy",
                           loaded->state.get_last_index());
    }
    runtime.get_metrics().increment("raft_damaged_logs_total");
    runtime.log(LogLevel::kWarning, "the log is damaged after index {}; recovering it from peers",
                loaded->state.get_last_index());
  }
  co_return std::unique_ptr<ReplicatedLog>(
      std::make_unique<RaftLog>(runtime, disk, options, listener, *std::move(loaded)));
}

}  // namespace epochstore::consensus
