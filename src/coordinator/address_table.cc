#include "coordinator/address_table.h"

#include <algorithm>

#include "common/coding.h"
#include "common/error.h"
#include "epochstore/limits.h"
#include "protocol/data/catalog.h"
#include "protocol/disk_frame.h"
#include "protocol/rpc/target_index.h"

namespace epochstore::coordinator {
namespace {

using Replacements = wire::CoordinatorReplacements;

constexpr char kFileName[] = "roster";
constexpr char kCopyFileName[] = "roster.new";
constexpr uint32_t kFileVersion = 1;
constexpr size_t kMaxFileBytes = size_t{64} << 10;
constexpr auto kSpaceRetryInterval = std::chrono::seconds(1);

bool have_equal_generations(const Replacements& left, const Replacements& right) {
  const auto get_key = [](const Replacements::Entry& entry) {
    return std::pair(entry.coordinator(), entry.generation());
  };
  return left.resize_count() == right.resize_count() &&
         left.coordinator_count() == right.coordinator_count() &&
         std::ranges::equal(left.entries(), right.entries(), {}, get_key, get_key);
}

uint64_t find_generation(const Replacements& table, uint32_t coordinator) {
  const auto entry =
      std::ranges::find(table.entries(), coordinator, &Replacements::Entry::coordinator);
  return entry == table.entries().end() ? 0 : entry->generation();
}

}  // namespace

CoordinatorAddressTable::CoordinatorAddressTable(Runtime& runtime, Disk& disk,
                                                 const CoordinatorOptions& options,
                                                 Callback<> on_stored)
    : runtime_(runtime),
      disk_(disk),
      own_index_(options.index),
      has_local_address_(options.has_local_address),
      on_stored_(std::move(on_stored)),
      resize_count_(options.resize_count),
      addresses_(options.cluster.coordinator_addresses),
      generations_(options.generations),
      files_{{{kCopyFileName}, {kFileName}}} {
  generations_.resize(addresses_.size());
  addresses_.resize(std::max<size_t>(addresses_.size(), kMaxCoordinatorCount));
}

Task<Status> CoordinatorAddressTable::load_replacements() {
  std::vector<Replacements> tables;
  for (TableFile& file : files_) {
    const Result<std::optional<Replacements>> loaded = co_await load_file(file);
    CO_RETURN_IF_ERROR(loaded);
    if (*loaded) tables.push_back(**loaded);
  }
  if (!tables.empty()) {
    const Replacements& table = *std::ranges::max_element(tables, {}, &Replacements::resize_count);
    CO_RETURN_IF_ERROR(check_resize_count(table.resize_count(), resize_count_));
    postpone_addition(table);
  }
  std::optional<Replacements> newest;
  for (const Replacements& table : tables) {
    CO_RETURN_IF_ERROR(apply_replacements(table));
    if (!newest || find_generation(table, own_index_) > find_generation(*newest, own_index_))
      newest = table;
  }
  // Like an old disk, damaged files are repaired by the peers before recovery can end.
  if (newest || !files_.back().exists) {
    CO_RETURN_IF_ERROR(co_await check_own_generation(newest.value_or(Replacements())));
  }
  // The only intact copy must be overwritten last.
  if (files_.front().is_intact && !files_.back().is_intact) std::ranges::reverse(files_);
  co_return co_await store_replacements();
}

// The recovery among the larger number needs an added coordinator, so only those announce it. A
// sole coordinator cannot postpone it: if its disk is old, it would lead without asking anyone.
void CoordinatorAddressTable::postpone_addition(const Replacements& stored) {
  if (stored.resize_count() >= resize_count_ ||
      stored.coordinator_count() <= std::max(own_index_, 1U) ||
      stored.coordinator_count() >= generations_.size()) {
    return;
  }
  resize_count_ = stored.resize_count();
  generations_.resize(stored.coordinator_count());
}

Task<Result<std::optional<Replacements>>> CoordinatorAddressTable::load_file(TableFile& file) {
  const Result<Buffer> contents = co_await disk_.read_file(file.name, 0, kMaxFileBytes);
  if (contents.status().code() == ErrorCode::kNotFound) co_return std::optional<Replacements>();
  CO_RETURN_IF_ERROR(contents);
  file.exists = true;
  const auto frame = decode_disk_frame(contents->view(), /*prefix_size=*/0, /*checksum_seed=*/0);
  if (frame && frame->version != kFileVersion) {
    co_return make_error(ErrorCode::kVersionMismatch, "{} has format version {}; expected {}",
                         file.name, frame->version, kFileVersion);
  }
  Replacements loaded;
  file.is_intact = frame && loaded.ParseFromString(std::string(frame->message));
  if (file.is_intact) co_return std::optional(std::move(loaded));
  runtime_.log(LogLevel::kWarning, "the file {} is damaged; recovering it", file.name);
  co_return std::optional<Replacements>();
}

// A successor may reuse the data directory, and behind address translation its address is not
// local. Both together identify the replaced coordinator, started with its successor's config.
Task<Status> CoordinatorAddressTable::check_own_generation(Replacements stored) {
  const uint64_t generation = find_generation(stored, own_index_);
  if (has_local_address_ || generation >= generations_[own_index_]) co_return Status();
  const Result<std::vector<FileInfo>> files = co_await disk_.list_files();
  CO_RETURN_IF_ERROR(files);
  if (std::ranges::count(*files, kCopyFileName, &FileInfo::name) == std::ssize(*files))
    co_return Status();
  co_return make_error(ErrorCode::kConflict,
                       "generation {} of coordinator {}, which this data directory holds, was "
                       "replaced by generation {} at {}, which is no address of this host: start "
                       "it only there, or on an empty data directory if that address leads here",
                       generation, own_index_, generations_[own_index_],
                       quote_text(addresses_[own_index_]));
}

Status CoordinatorAddressTable::merge_replacements(const Replacements& replacements) {
  const Status age = check_resize_count(resize_count_, replacements.resize_count());
  const Result<bool> has_changed = age.is_ok() ? apply_replacements(replacements) : age;
  if (has_changed.status().code() == ErrorCode::kConflict) stop_with_error(has_changed.status());
  RETURN_IF_ERROR(has_changed);
  if (!*has_changed || is_writing_) return {};
  tasks_.spawn(store_replacements(), [this](const Status& status) {
    if (!status.is_ok()) stop_with_error(status);
  });
  return {};
}

stored::Roster CoordinatorAddressTable::describe_stored_roster() const {
  stored::Roster roster;
  roster.set_coordinator_count(stored_.coordinator_count());
  roster.set_resize_count(stored_.resize_count());
  for (const Replacements::Entry& entry : stored_.entries()) {
    roster.set_generation_sum(roster.generation_sum() + entry.generation());
  }
  return roster;
}

bool CoordinatorAddressTable::may_receive_consensus(const Replacements& sender_replacements) const {
  return may_send_consensus() && have_equal_generations(stored_, sender_replacements);
}

// Every remaining coordinator stores each resize. An added one must start without a log.
Status CoordinatorAddressTable::check_resize_count(uint64_t own_count, uint64_t newer_count) const {
  if (newer_count <= own_count + 1) return {};
  return make_error(
      ErrorCode::kConflict,
      "coordinator {} has missed {} runs of `epochstore coordinator resize`: start it "
      "with the newest config on an empty data directory",
      own_index_, newer_count - own_count);
}

Status CoordinatorAddressTable::check_replacements(const Replacements& replacements) const {
  const size_t count = replacements.coordinator_count() != 0 ? replacements.coordinator_count()
                                                             : generations_.size();
  if (replacements.resize_count() == resize_count_ && count != generations_.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the config lists {} coordinators, but the cluster has {}: undo that edit, "
                      "and run `epochstore coordinator resize {}`",
                      generations_.size(), count, generations_.size());
  }
  if (count > addresses_.size()) {
    return make_error(ErrorCode::kInvalidArgument, "coordinator_count is {}; expected at most {}",
                      count, addresses_.size());
  }
  if (own_index_ >= count) {
    return make_error(ErrorCode::kConflict,
                      "coordinator {} was removed: the cluster has {} coordinators", own_index_,
                      count);
  }
  for (const Replacements::Entry& entry : replacements.entries()) {
    RETURN_IF_ERROR(validate_name("address", entry.address()));
    if (entry.coordinator() >= count) {
      return make_error(ErrorCode::kNotFound,
                        "coordinator {} does not exist: the cluster has {} coordinators",
                        entry.coordinator(), count);
    }
    if (entry.coordinator() == own_index_ && entry.generation() > generations_[own_index_]) {
      return make_error(ErrorCode::kConflict,
                        "generation {} of coordinator {} was replaced by generation {} at {}: "
                        "start it only there, with the newest config",
                        generations_[own_index_], own_index_, entry.generation(),
                        quote_text(entry.address()));
    }
  }
  return {};
}

Result<bool> CoordinatorAddressTable::apply_replacements(const Replacements& replacements) {
  if (replacements.resize_count() < resize_count_) return false;
  RETURN_IF_ERROR(check_replacements(replacements));
  bool has_changed = replacements.resize_count() > resize_count_;
  if (has_changed) {
    resize_count_ = replacements.resize_count();
    if (replacements.coordinator_count() != 0)
      generations_.resize(replacements.coordinator_count());
    runtime_.log(LogLevel::kInfo, "the cluster now has {} coordinators", generations_.size());
  }
  for (const Replacements::Entry& entry : replacements.entries()) {
    if (entry.generation() <= generations_[entry.coordinator()]) continue;
    generations_[entry.coordinator()] = entry.generation();
    addresses_[entry.coordinator()] = entry.address();
    has_changed = true;
    runtime_.log(LogLevel::kInfo, "coordinator {} has generation {} and address {}",
                 entry.coordinator(), entry.generation(), quote_text(entry.address()));
  }
  return has_changed;
}

Replacements CoordinatorAddressTable::list_replacements() const {
  Replacements replacements;
  replacements.set_coordinator_count(static_cast<uint32_t>(generations_.size()));
  replacements.set_resize_count(resize_count_);
  for (uint32_t index = 0; index < generations_.size(); ++index) {
    if (generations_[index] == 0) continue;
    Replacements::Entry& entry = *replacements.add_entries();
    entry.set_coordinator(index);
    entry.set_generation(generations_[index]);
    entry.set_address(addresses_[index]);
  }
  return replacements;
}

// After an error `is_writing_` stays set, since the table is not durable.
Task<Status> CoordinatorAddressTable::store_replacements() {
  is_writing_ = true;
  do {
    Replacements written = list_replacements();
    // One block holds seven of the longest host names, so a later table needs no further space.
    const size_t size = round_up(kDiskFrameHeaderBytes + written.ByteSizeLong(), kDiskBlockBytes);
    const Buffer frame = encode_disk_frame(kFileVersion, {}, written, /*checksum_seed=*/0, size);
    for (TableFile& file : files_) {
      Status status = co_await overwrite_file(file, frame);
      if (status.code() == ErrorCode::kNoSpace)
        runtime_.log(LogLevel::kWarning, "waiting for free space: {}", status.message());
      while (status.code() == ErrorCode::kNoSpace) {
        co_await runtime_.sleep_for(kSpaceRetryInterval);
        status = co_await overwrite_file(file, frame);
      }
      CO_RETURN_IF_ERROR(status);
    }
    CO_RETURN_IF_ERROR(co_await disk_.sync_directory());
    const bool has_changed = !have_equal_generations(stored_, written);
    stored_ = std::move(written);
    if (has_changed) on_stored_();
  } while (!have_equal_generations(stored_, list_replacements()));
  is_writing_ = false;
  co_return Status();
}

Task<Status> CoordinatorAddressTable::overwrite_file(TableFile& file, Buffer frame) {
  if (!file.exists) CO_RETURN_IF_ERROR(co_await disk_.create_file(file.name));
  file.exists = true;
  CO_RETURN_IF_ERROR(co_await disk_.write_file(file.name, 0, {std::move(frame)}));
  co_return co_await disk_.sync_file(file.name);
}

void CoordinatorAddressTable::stop_with_error(const Status& error) {
  has_failed_ = true;
  runtime_.stop_with_error(error);
}

}  // namespace epochstore::coordinator
