#include "cli/archive/launch.h"

#include <sstream>
#include <thread>

#include "cli/data_access.h"
#include "client/api/restart.h"
#include "common/hash.h"
#include "protocol/container_record.h"
#include "protocol/data/catalog.h"
#include "protocol/process_liveness.h"

namespace epochstore::cli {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

struct Token {
  // The checksum binds the token to one container and one log: a rebuilt log repeats generations.
  std::string format_text(const Container& container, const wire::ContainerInfo& info) const {
    const std::string fields =
        fmt::format("{}-{}-{:016x}-{}", epoch, owner_generation, nonce, job_name);
    const uint64_t checksum = compute_hash64(fmt::format("{}-{}", container.get_identity(), fields),
                                             get_rebuild_id(info));
    return fmt::format("{:016x}-{}", checksum, fields);
  }

  static Result<Token> parse_text(const std::string& text, const Container& container,
                                  const wire::ContainerInfo& info) {
    Token token;
    std::istringstream fields(text);
    (fields.ignore(std::ssize(text), '-') >> token.epoch).ignore() >> token.owner_generation;
    (fields.ignore() >> std::hex >> token.nonce).ignore();
    std::getline(fields, token.job_name, '\0');
    if (token.format_text(container, info) == text) return token;
    return make_error(ErrorCode::kInvalidArgument,
                      "--launch {} is no token of container {}: get one from `epochstore launch`",
                      quote_text(text), quote_text(container.get_name()));
  }

  EpochNumber epoch = 0;
  uint64_t owner_generation = 0;
  uint64_t nonce = 0;
  std::string job_name;
};

// The fields of a launch's run_id. The coordinator admits only equal run_ids to an epoch, and thus
// only processes with the same token, input and options.
struct RunName {
  std::string format_run_id() const {
    return fmt::format("{}/{:016x}-{:016x}-{}-{}/{}", command, nonce, input_fingerprint, rank_count,
                       thread_count, job_name);
  }

  static std::optional<RunName> parse_run_id(const std::string& run_id) {
    RunName name;
    std::istringstream fields(run_id);
    std::getline(fields, name.command, '/');
    (fields >> std::hex >> name.nonce).ignore() >> name.input_fingerprint;
    (fields.ignore() >> std::dec >> name.rank_count).ignore() >> name.thread_count;
    std::getline(fields.ignore(), name.job_name, '\0');
    return name.format_run_id() == run_id ? std::optional(name) : std::nullopt;
  }

  std::string command;
  uint64_t nonce = 0;
  uint64_t input_fingerprint = 0;
  uint32_t rank_count = 1;
  uint32_t thread_count = 1;
  std::string job_name;
};

// Whether the active run is an earlier launch of `job_name`, or a launch whose process has exited.
bool has_obsolete_launch(const wire::ContainerInfo& info, const std::string& job_name) {
  const std::optional<RunName> active = RunName::parse_run_id(info.active_run().run_id());
  return active && ((!job_name.empty() && active->job_name == job_name) ||
                    is_proven_dead(info.active_run().process()));
}

// The log checks for other runs in the entry that takes over, so none can start in between.
Result<Takeover> take_over(const Container& container, const wire::ContainerInfo& info,
                           const RunName& name, bool force,
                           std::optional<uint64_t> expected_generation = {}) {
  const bool replaces_launch = !force && has_obsolete_launch(info, name.job_name);
  auto takeover =
      container.take_over({.run_id = name.format_run_id(),
                           .force = force,
                           .replaces_contents = true,
                           .yields_to_active_run = true,
                           .replaced_run_id = replaces_launch ? info.active_run().run_id() : "",
                           .expected_generation = expected_generation,
                           .restart_time_to_live = client::kUnusedPinTimeToLive});
  // An owner's refusal has its own remedy.
  if (takeover.status().code() == ErrorCode::kConflict && !info.active_run().is_owner()) {
    return make_error(ErrorCode::kConflict, "{}: wait until it ends{}", takeover.status().message(),
                      force ? "" : ", or give --force");
  }
  RETURN_IF_ERROR(takeover);
  RETURN_IF_ERROR(takeover->snapshot.release());
  return takeover;
}

// The store cannot see what an unmodified model has restored, and the commit ends a choice.
Status check_restored_epoch(const wire::ContainerInfo& info, std::optional<EpochNumber> epoch) {
  if (!info.has_restart_choice()) {
    if (!epoch || *epoch == info.highest_committed_epoch()) return {};
    return make_error(ErrorCode::kFenced,
                      "--restored-epoch is {}, but the restart epoch is now {}: another job or a "
                      "rollback has committed since the restore",
                      *epoch, info.highest_committed_epoch());
  }
  const wire::RestartChoice& choice = info.restart_choice();
  if (choice.has_epoch() && epoch == choice.epoch()) return {};
  if (!choice.has_epoch()) {
    return {ErrorCode::kFenced,
            "the restart epoch is undecided: choose it with `container set --restart-from`"};
  }
  return make_error(ErrorCode::kFenced,
                    "an operator has chosen to restart from epoch {0}, {1}. Only a job that has "
                    "restored epoch {0} may commit, with --restored-epoch {0}",
                    choice.epoch(),
                    epoch ? fmt::format("but --restored-epoch is {}", *epoch)
                          : "and this job does not state its restored epoch");
}

class LaunchJoiner {
 public:
  LaunchJoiner(Session& session, const Container& container, const JoinOptions& options,
               const client::WorkShare& share)
      : session_(session),
        container_(container),
        options_(options),
        share_(share),
        name_{options.command, session.generate_token(), options.input_fingerprint,
              share.rank_count, share.thread_count} {}

  Result<Launch> join_launch() {
    RETURN_IF_ERROR(refresh_container_info());
    if (options_.takes_over) return join_ranks();
    RETURN_IF_ERROR(check_restored_epoch(info_, options_.restored_epoch));
    Result<Launch> launch = join_ranks();
    if (!launch.is_ok() || share_.rank != 0) return launch;
    // A choice may have preceded the join. A later one aborts the epoch.
    Status status = refresh_container_info();
    if (status.is_ok()) status = check_restored_epoch(info_, options_.restored_epoch);
    if (status.is_ok()) return launch;
    return finish_launch(container_, *launch, share_, status).status();
  }

 private:
  Result<Launch> join_ranks() {
    if (!options_.token) return join_next_epoch();
    const auto token = Token::parse_text(*options_.token, container_, info_);
    RETURN_IF_ERROR(token);
    name_.nonce = token->nonce;
    name_.job_name = token->job_name;
    if (!options_.takes_over) return join_epoch(token->epoch, token->owner_generation);
    RETURN_IF_ERROR(share_.rank == 0 ? redeem_token(*token) : wait_for_takeover(*token));
    return join_epoch(token->epoch, token->owner_generation + 1);
  }

  Status refresh_container_info() {
    auto info = session_.get_container(container_.get_name());
    RETURN_IF_ERROR(info);
    info_ = *std::move(info);
    return {};
  }

  // Returns the active run if it has this process's token.
  std::optional<RunName> find_own_run() const {
    std::optional<RunName> active = RunName::parse_run_id(info_.active_run().run_id());
    return active && active->nonce == name_.nonce ? active : std::nullopt;
  }

  Result<std::vector<Epoch>> open_ranks(const RunName& name, EpochNumber epoch,
                                        uint64_t owner_generation) const {
    return client::open_thread_ranks(container_, epoch,
                                     {.run_id = name.format_run_id(),
                                      .independent = true,
                                      .owner_generation = owner_generation,
                                      .yields_to_active_run = true},
                                     {share_.rank, name.rank_count, name.thread_count});
  }

  Result<Launch> join_epoch(EpochNumber epoch, uint64_t owner_generation) {
    auto ranks = open_ranks(name_, epoch, owner_generation);
    if (ranks.is_ok()) return Launch{name_.format_run_id(), owner_generation, *std::move(ranks)};
    const CleanupScope cleanup;
    if (options_.takes_over && share_.rank == 0) {
      std::ignore = container_.release_ownership(name_.format_run_id(), owner_generation);
    }
    RETURN_IF_ERROR(refresh_container_info());
    const std::optional<RunName> run = find_own_run();
    if (!run || run->format_run_id() == name_.format_run_id()) return ranks.status();
    // The abort ends the other processes at once, instead of after the stall_timeout.
    const Status status =
        make_error(ErrorCode::kInvalidArgument,
                   "the input or the options of rank {} differ from another rank's", share_.rank);
    if (share_.rank < run->rank_count) ranks = open_ranks(*run, epoch, owner_generation);
    return ranks.is_ok() ? client::finish_thread_ranks(*ranks, status).status() : status;
  }

  Result<Launch> join_next_epoch() {
    if (options_.takes_over) {
      const auto takeover = take_over(container_, info_, name_, options_.force);
      RETURN_IF_ERROR(takeover);
      return join_epoch(takeover->next_epoch, takeover->owner_generation);
    }
    // Only a launch that follows a restart choice may open an epoch.
    const bool has_choice = info_.has_restart_choice();
    if (has_choice || has_obsolete_launch(info_, name_.job_name)) {
      RETURN_IF_ERROR(issue_launch_token(session_, container_, {}));
      RETURN_IF_ERROR(refresh_container_info());
    }
    // The process that opened an epoch may have exited while the job's other ranks still write.
    auto ranks =
        info_.open_epochs().empty()
            ? open_ranks(name_, info_.next_epoch(), has_choice ? info_.owner_generation() : 0)
            : make_error(ErrorCode::kConflict, "another writer has epoch {} open",
                         info_.open_epochs(0));
    if (ranks.status().code() == ErrorCode::kConflict) {
      return make_error(ErrorCode::kConflict, "{}: wait until it ends", ranks.status().message());
    }
    RETURN_IF_ERROR(ranks);
    return Launch{name_.format_run_id(), info_.owner_generation(), *std::move(ranks)};
  }

  bool is_unused(const Token& token) const {
    return info_.owner_generation() == token.owner_generation && info_.next_epoch() == token.epoch;
  }

  Status make_expired_error(const Token& token) const {
    wire::Message request;
    request.mutable_get_epoch()->set_container(info_.id());
    request.mutable_get_epoch()->set_epoch(token.epoch);
    const auto response = session_.call_leader(std::move(request));
    RETURN_IF_ERROR(response);
    const wire::EpochInfo& epoch = response->epoch_info();
    const std::optional<RunName> run = RunName::parse_run_id(epoch.run_id());
    if (run && run->nonce == token.nonce && epoch.state() == wire::EpochInfo::ABORTED) {
      return make_error(ErrorCode::kEpochAborted, "epoch {} was aborted: {}", token.epoch,
                        epoch.detail());
    }
    return make_error(ErrorCode::kFenced,
                      "the token for epoch {} is used, or another launch took the container over "
                      "or wrote it: get a new token from `epochstore launch`",
                      token.epoch);
  }

  // The owner's run_id includes the input's fingerprint, which the token's takeover did not know.
  // Rank 0 therefore takes over again, and that must be the next takeover.
  Status redeem_token(const Token& token) {
    if (!is_unused(token)) return make_expired_error(token);
    const auto takeover =
        take_over(container_, info_, name_, options_.force, token.owner_generation);
    if (takeover.status().code() == ErrorCode::kConflict) {
      RETURN_IF_ERROR(refresh_container_info());
      if (!is_unused(token)) return make_expired_error(token);
    }
    RETURN_IF_ERROR(takeover);
    if (takeover->next_epoch == token.epoch) return {};
    RETURN_IF_ERROR(
        container_.release_ownership(name_.format_run_id(), takeover->owner_generation));
    return make_expired_error(token);
  }

  Status wait_for_takeover(const Token& token) {
    const std::chrono::milliseconds timeout(info_.settings().stall_timeout_ms());
    for (const Clock::time_point start_time = Clock::now(); is_unused(token);) {
      const Clock::duration waited = Clock::now() - start_time;
      if (waited >= timeout) {
        return make_error(ErrorCode::kTimeout,
                          "rank 0 has not started within the stall_timeout of {} ms: see its error",
                          timeout.count());
      }
      // The interval grows, which bounds both the delay and the coordinator's load.
      std::this_thread::sleep_for(std::min<Clock::duration>(2ms + waited / 4, 1s));
      RETURN_IF_ERROR(check_interrupt());
      RETURN_IF_ERROR(refresh_container_info());
    }
    return find_own_run() ? Status() : make_expired_error(token);
  }

  Session& session_;
  const Container& container_;
  const JoinOptions& options_;
  const client::WorkShare& share_;
  RunName name_;
  wire::ContainerInfo info_;
};

}  // namespace

Result<std::string> issue_launch_token(Session& session, const Container& container,
                                       const LaunchOptions& options) {
  const RunName name{
      .command = "launch", .nonce = session.generate_token(), .job_name = options.job_name};
  RETURN_IF_ERROR(validate_name("--run-id", name.format_run_id()));
  auto info = session.get_container(container.get_name());
  RETURN_IF_ERROR(info);
  auto takeover = take_over(container, *info, name, options.force);
  // A process of the job's earlier launch may have started or ended its run meanwhile.
  while (takeover.status().code() == ErrorCode::kConflict) {
    const std::string previous_run_id = info->active_run().run_id();
    info = session.get_container(container.get_name());
    RETURN_IF_ERROR(info);
    if (info->active_run().run_id() == previous_run_id) break;
    takeover = take_over(container, *info, name, options.force);
  }
  RETURN_IF_ERROR(takeover);
  const CleanupScope cleanup;
  RETURN_IF_ERROR(container.release_ownership(name.format_run_id(), takeover->owner_generation));
  return Token{takeover->next_epoch, takeover->owner_generation, name.nonce, name.job_name}
      .format_text(container, *info);
}

Status run_as_owner(Session& session, const Container& container, const std::string& command,
                    bool force, const std::function<Status(uint64_t owner_generation)>& action) {
  const RunName name{.command = command, .nonce = session.generate_token()};
  const auto info = session.get_container(container.get_name());
  RETURN_IF_ERROR(info);
  const auto takeover = take_over(container, *info, name, force);
  RETURN_IF_ERROR(takeover);
  const Status status = action(takeover->owner_generation);
  const CleanupScope cleanup;
  const Status release_status =
      container.release_ownership(name.format_run_id(), takeover->owner_generation);
  return status.is_ok() ? release_status : status;
}

Result<Launch> join_launch(Session& session, const Container& container, const JoinOptions& options,
                           const client::WorkShare& share) {
  return LaunchJoiner(session, container, options, share).join_launch();
}

Result<CommitResult> finish_launch(const Container& container, Launch& launch,
                                   const client::WorkShare& share, const Status& write_status) {
  const CleanupScope cleanup;
  Result<CommitResult> commit = client::finish_thread_ranks(
      launch.ranks, write_status.is_ok() ? check_interrupt() : write_status);
  // The next writer then need not wait for a writer_timeout. After an abort, rank 0 may be absent.
  if (share.rank == 0 || !commit.is_ok()) {
    std::ignore = container.release_ownership(launch.run_id, launch.owner_generation);
  }
  return commit;
}

}  // namespace epochstore::cli
