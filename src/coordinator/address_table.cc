#include "coordinator/address_table.h"

#include <algorithm>

#include "common/coding.h"
#include "common/error.h"
#include "protocol/data/catalog.h"
#include "protocol/disk_frame.h"

namespace epochstore::coordinator {
namespace {

using Replacements = wire::CoordinatorReplacements;

constexpr char kFileName[] = "roster";
constexpr char kTemporaryFileName[] = "roster.new";
constexpr uint32_t kFileVersion = 1;
constexpr size_t kMaxFileBytes = size_t{64} << 10;

bool have_equal_generations(const Replacements& left, const Replacements& right) {
  const auto get_key = [](const Replacements::Entry& entry) {
    return std::pair(entry.coordinator(), entry.generation());
  };
  return std::ranges::equal(left.entries(), right.entries(), {}, get_key, get_key);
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
      addresses_(options.cluster.coordinator_addresses),
      generations_(options.generations) {
  generations_.resize(addresses_.size());
}

Task<Status> CoordinatorAddressTable::load_replacements() {
  const Result<Buffer> contents = co_await disk_.read_file(kFileName, 0, kMaxFileBytes);
  if (contents.status().code() == ErrorCode::kNotFound) {
    CO_RETURN_IF_ERROR(co_await check_own_generation({}));
  } else {
    CO_RETURN_IF_ERROR(contents);
    const auto frame = decode_disk_frame(contents->view(), /*prefix_size=*/0, /*checksum_seed=*/0);
    if (frame && frame->version != kFileVersion) {
      co_return make_error(ErrorCode::kVersionMismatch, "{} has format version {}; expected {}",
                           kFileName, frame->version, kFileVersion);
    }
    // Like an old disk, a damaged file is repaired by the peers before recovery can end.
    if (Replacements loaded; frame && loaded.ParseFromString(std::string(frame->message))) {
      CO_RETURN_IF_ERROR(apply_replacements(loaded));
      CO_RETURN_IF_ERROR(co_await check_own_generation(loaded));
    } else {
      runtime_.log(LogLevel::kWarning, "the file {} is damaged; recovering it from peers",
                   kFileName);
    }
  }
  co_return co_await store_replacements();
}

// A successor may reuse the data directory, and behind address translation its address is not
// local. Both together identify the replaced coordinator, started with its successor's config.
Task<Status> CoordinatorAddressTable::check_own_generation(Replacements stored) {
  const auto own =
      std::ranges::find(stored.entries(), own_index_, &Replacements::Entry::coordinator);
  const uint64_t generation = own == stored.entries().end() ? 0 : own->generation();
  if (has_local_address_ || generation >= generations_[own_index_]) co_return Status();
  const Result<std::vector<FileInfo>> files = co_await disk_.list_files();
  CO_RETURN_IF_ERROR(files);
  if (std::ranges::count(*files, kTemporaryFileName, &FileInfo::name) == std::ssize(*files))
    co_return Status();
  co_return make_error(ErrorCode::kConflict,
                       "generation {} of coordinator {}, which this data directory holds, was "
                       "replaced by generation {} at {}, which is no address of this host: start "
                       "it only there, or on an empty data directory if that address leads here",
                       generation, own_index_, generations_[own_index_],
                       quote_text(addresses_[own_index_]));
}

Status CoordinatorAddressTable::merge_replacements(const Replacements& replacements) {
  const Result<bool> has_changed = apply_replacements(replacements);
  if (has_changed.status().code() == ErrorCode::kConflict) stop_with_error(has_changed.status());
  RETURN_IF_ERROR(has_changed);
  if (!*has_changed || is_writing_) return {};
  tasks_.spawn(store_replacements(), [this](const Status& status) {
    if (!status.is_ok()) stop_with_error(status);
  });
  return {};
}

bool CoordinatorAddressTable::may_receive_consensus(const Replacements& sender_replacements) const {
  return may_send_consensus() && have_equal_generations(stored_, sender_replacements);
}

Result<bool> CoordinatorAddressTable::apply_replacements(const Replacements& replacements) {
  for (const Replacements::Entry& entry : replacements.entries()) {
    RETURN_IF_ERROR(validate_name("address", entry.address()));
    if (entry.coordinator() >= addresses_.size()) {
      return make_error(ErrorCode::kNotFound,
                        "coordinator {} does not exist: the cluster has {} coordinators",
                        entry.coordinator(), addresses_.size());
    }
    if (entry.coordinator() == own_index_ && entry.generation() > generations_[own_index_]) {
      return make_error(ErrorCode::kConflict,
                        "generation {} of coordinator {} was replaced by generation {} at {}: "
                        "start it only there, with the newest config",
                        generations_[own_index_], own_index_, entry.generation(),
                        quote_text(entry.address()));
    }
  }
  bool has_changed = false;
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
  while (!have_equal_generations(stored_, list_replacements())) {
    Replacements written = list_replacements();
    const size_t size = round_up(kDiskFrameHeaderBytes + written.ByteSizeLong(), kDiskBlockBytes);
    const Buffer frame = encode_disk_frame(kFileVersion, {}, written, /*checksum_seed=*/0, size);
    CO_RETURN_IF_ERROR(co_await disk_.create_file(kTemporaryFileName));
    CO_RETURN_IF_ERROR(co_await disk_.write_file(kTemporaryFileName, 0, {frame}));
    CO_RETURN_IF_ERROR(co_await disk_.sync_file(kTemporaryFileName));
    CO_RETURN_IF_ERROR(co_await disk_.rename_file(kTemporaryFileName, kFileName));
    CO_RETURN_IF_ERROR(co_await disk_.sync_directory());
    stored_ = std::move(written);
    on_stored_();
  }
  is_writing_ = false;
  co_return Status();
}

void CoordinatorAddressTable::stop_with_error(const Status& error) {
  has_failed_ = true;
  runtime_.stop_with_error(error);
}

}  // namespace epochstore::coordinator
