#include "migration/log_v8/profile_history.h"

#include "migration/log_v8/epoch_timeline.h"

namespace epochstore::migration::log_v8 {

ProfileHistory::ProfileHistory(const stored::ProfileHistory& saved) : totals_(saved.totals()) {
  for (const auto& entry : saved.entries()) profiles_.insert_entry(entry.epoch(), entry.profile());
}

stored::ProfileHistory ProfileHistory::save_state() const {
  stored::ProfileHistory saved;
  for (const EpochNumber epoch : profiles_.get_keys()) {
    stored::ProfileHistory::Entry& entry = *saved.add_entries();
    entry.set_epoch(epoch);
    entry.set_profile(*profiles_.find_value(epoch));
  }
  *saved.mutable_totals() = totals_;
  return saved;
}

void ProfileHistory::add_profile(const wire::EpochInfo& decision,
                                 const wire::EpochProfile& profile) {
  profiles_.insert_entry(decision.epoch(), profile.SerializeAsString());
  if (decision.state() == wire::EpochInfo::ABORTED) {
    totals_.set_aborted_count(totals_.aborted_count() + 1);
    totals_.set_last_abort_unix_ms(decision.decision_unix_ms());
    return;
  }
  totals_.set_committed_count(totals_.committed_count() + 1);
  add_cost(profile.cost(), *totals_.mutable_committed_cost());
  wire::EpochProfile& last_commit = *totals_.mutable_last_commit() = profile;
  last_commit.clear_last_joined_rank();
  last_commit.clear_slowest_ranks();
  last_commit.clear_slowest_hosts();
  last_commit.clear_servers();
}

std::optional<wire::EpochProfile> ProfileHistory::find_profile(EpochNumber epoch) const {
  const std::string* encoded = profiles_.find_value(epoch);
  wire::EpochProfile profile;
  if (!encoded || !profile.ParseFromString(*encoded)) return std::nullopt;
  return profile;
}

}  // namespace epochstore::migration::log_v8
