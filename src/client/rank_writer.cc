// The lifecycle and the data records of a rank. Its objects are in rank_writer_objects.cc.
#include "client/rank_writer.h"

#include <absl/cleanup/cleanup.h>

#include "client/array/selection.h"
#include "client/context.h"
#include "client/epoch/rank_buffer.h"
#include "client/session/validation.h"
#include "common/memory_reserve.h"
#include "protocol/data/catalog.h"
#include "protocol/data/checked_update.h"
#include "protocol/data/placement.h"

namespace epochstore::client {
namespace {

Status validate_pair(std::string_view key, std::string_view value) {
  RETURN_IF_ERROR(validate_key(key));
  return validate_size("value", value, kMaxValueBytes);
}

// Returns nothing if the array's compression is off.
std::optional<ElementLayout> choose_layout(const ArraySpec& spec, const ChunkPiece& piece) {
  if (!spec.compression.value_or(true)) return std::nullopt;
  if (spec.data_type == DataType::kBytes) return ElementLayout();
  const uint8_t component_count =
      spec.data_type == DataType::kComplex64 || spec.data_type == DataType::kComplex128 ? 2 : 1;
  return ElementLayout{static_cast<uint8_t>(spec.element_bytes / component_count), component_count,
                       piece.row_bytes};
}

// A smaller value costs more time per byte to compress, and is mostly read through a cache.
std::optional<ElementLayout> choose_layout(std::string_view value) {
  constexpr size_t kMinCompressedValueBytes = 4096;
  return value.size() >= kMinCompressedValueBytes ? std::optional(ElementLayout()) : std::nullopt;
}

// Returns the region of a kPunchBox if one such record per group costs far less than a kPunch per
// chunk of the valid `selection`, and otherwise an empty string.
std::string encode_large_box(const ArraySpec& spec, const Selection& selection,
                             uint32_t group_count) {
  constexpr double kMinChunksPerGroup = 4;
  const auto* const slab = std::get_if<Hyperslab>(&selection);
  if (slab == nullptr) return {};
  Shape stop;
  double chunk_count = 1;
  for (size_t dimension = 0; dimension < slab->count.size(); ++dimension) {
    const uint64_t start = slab->start[dimension];
    const uint64_t count = slab->count[dimension];
    if (count == 0 || (count > 1 && !slab->step.empty() && slab->step[dimension] != 1)) return {};
    stop.push_back(start + count);
    const uint64_t first_chunk = start / spec.chunk_shape[dimension];
    const uint64_t last_chunk = (stop.back() - 1) / spec.chunk_shape[dimension];
    chunk_count *= static_cast<double>(last_chunk - first_chunk + 1);
  }
  if (chunk_count < kMinChunksPerGroup * group_count) return {};
  return encode_punched_box(slab->start, stop, spec.chunk_shape, spec.element_bytes);
}

Record make_chunk_record(const ObjectId& array, const ChunkPiece& piece, bool has_payload) {
  return {.kind = has_payload ? RecordKind::kWrite : RecordKind::kPunch,
          .object = array,
          .key = piece.key,
          .region = piece.region};
}

PayloadOptions make_chunk_options(const ArraySpec& spec, const ChunkPiece& piece, bool has_payload,
                                  const CellGrid& grid) {
  return has_payload ? PayloadOptions{piece.byte_count, choose_layout(spec, piece), grid}
                     : PayloadOptions();
}

PayloadOptions make_value_options(std::string_view value, uint32_t data_count) {
  return {value.size(), choose_layout(value),
          data_count == 1 ? CellGrid() : make_value_grid(value.size(), data_count)};
}

// Returns what a host budget must have room for, or 0 without one.
size_t count_budget_bytes(const WriteBuffer& buffer, const Record& record,
                          const PayloadOptions& options) {
  return buffer.has_host_budget() ? RankBuffer::count_max_field_bytes(record, options) : 0;
}

size_t count_budget_bytes(const WriteBuffer& buffer, std::string_view key, std::string_view value,
                          uint32_t data_count) {
  if (!buffer.has_host_budget()) return 0;
  return count_budget_bytes(buffer, {.kind = RecordKind::kPut, .key = key},
                            make_value_options(value, data_count));
}

// Refuses a selection with a record that exceeds the host budget, before any is written.
Status validate_pieces(const WriteBuffer& buffer, const ArraySpec& spec, const Selection& selection,
                       const std::optional<MemoryLayout>& layout, const CellGrid& grid) {
  if (!buffer.has_host_budget()) return {};
  const auto splitter = split_selection(spec, selection, layout);
  RETURN_IF_ERROR(splitter);
  size_t max_bytes = 0;
  for (ChunkPiece piece; (*splitter)->get_next_piece(piece);) {
    max_bytes = std::max(
        max_bytes, count_budget_bytes(buffer, make_chunk_record({}, piece, layout.has_value()),
                                      make_chunk_options(spec, piece, layout.has_value(), grid)));
  }
  return buffer.validate_record(max_bytes);
}

// Runs on the loop.
Task<> wait_for_buffer(Context& context, RankSession& rank) {
  const Time start_time = context.runtime.get_time();
  co_await context.write_buffer.wait_for_space(*rank.epoch);
  rank.server_wait_time += context.runtime.get_time() - start_time;
}

Task<> abort_on_loop(Context& context, RankSession& rank, std::string reason) {
  context.epochs.abort_epoch(rank, std::move(reason));
  // The rank continues before the outcome arrives.
  rank.epoch->container->catalog.move_entries_to(rank.epoch->catalog_at_abort);
  co_return;
}

}  // namespace

RankWriter::PartialUpdateGuard::~PartialUpdateGuard() {
  if (writer_ != nullptr) writer_->abort_unfinished("a write was interrupted");
}

RankWriter::RankWriter(Context& context, std::shared_ptr<RankSession> session)
    : context_(context),
      session_(std::move(session)),
      buffer_(std::make_shared<RankBuffer>(context.write_buffer, session_)),
      layout_(session_->epoch->container->layout),
      catalog_(context, *session_),
      writes_(session_->writer_count) {
  context.write_buffer.claim_budget_share();
}

RankWriter::~RankWriter() { abandon(); }

void RankWriter::abandon() {
  if (is_finished_) return;
  session_->is_outcome_observed = true;
  abort_unfinished("the epoch handle was destroyed before commit()");
}

EpochNumber RankWriter::get_epoch() const { return session_->epoch->epoch; }

ContainerIdentity RankWriter::get_container_identity() const {
  return {context_.options.cluster_id, session_->epoch->container->id};
}

bool RankWriter::is_writable() const {
  return !is_finished_ && (is_abort_deferred_ || !session_->epoch->is_closed);
}

void RankWriter::defer_abort_to_commit() {
  is_abort_deferred_ = true;
  session_->is_checkpoint = true;
}

bool RankWriter::is_discarding_updates() const {
  return is_abort_deferred_ && !is_finished_ && session_->epoch->is_closed;
}

Task<Result<bool>> RankWriter::discard_updates(std::string reason) {
  if (!is_abort_deferred_ || is_finished_) co_return false;
  CO_RETURN_IF_ERROR(
      co_await context_.dispatcher.run(abort_on_loop(context_, *session_, std::move(reason))));
  co_return true;
}

Task<Status> RankWriter::discard_updates_on_timeout(Status status) {
  if (status.code() != ErrorCode::kTimeout) co_return status;
  const Result<bool> is_discarding = co_await discard_updates(status.to_string());
  CO_RETURN_IF_ERROR(is_discarding);
  co_return *is_discarding ? Status() : status;
}

Task<Status> RankWriter::get_closed_error() {
  if (session_->epoch->is_closed) {
    const Result<CommitResult> outcome = co_await observe_outcome();
    if (!outcome.is_ok()) co_return outcome.status();
    co_return make_error(ErrorCode::kEpochClosed, "epoch {} is closed: it has committed",
                         get_epoch());
  }
  co_return make_error(ErrorCode::kEpochClosed, "epoch {} is closed: rank {} has called commit()",
                       get_epoch(), session_->rank);
}

Status RankWriter::check_object(const WritableObject& object) const {
  if (!object.is_deleted) return {};
  return make_error(ErrorCode::kNotFound, "object {} was deleted in epoch {}",
                    quote_text(object.name), get_epoch());
}

bool RankWriter::is_out_of_space() const {
  return context_.write_buffer.is_full() || !refill_memory_reserve();
}

Task<Status> RankWriter::wait_for_space() {
  CO_RETURN_IF_ERROR(check_memory_reserve());
  EpochSession& epoch = *session_->epoch;
  ++epoch.server_wait_count;
  const absl::Cleanup end_wait = [&] { --epoch.server_wait_count; };
  CO_RETURN_IF_ERROR(co_await context_.dispatcher.run(wait_for_buffer(context_, *session_)));
  co_return is_writable() ? Status() : co_await get_closed_error();
}

void RankWriter::abort_unfinished(std::string reason) {
  is_abort_deferred_ = false;
  // Whoever closed the session has a decision, or has requested one.
  if (session_->epoch->is_closed.exchange(true)) return;
  context_.dispatcher.post([&context = context_, session = session_, reason = std::move(reason)] {
    context.epochs.abort_epoch(*session, reason);
  });
}

Task<Status> RankWriter::write(WritableObject& array, const Selection& selection,
                               const MemoryView& source) {
  return update_chunks(array, selection, &source);
}

Task<Status> RankWriter::punch(WritableObject& array, const Selection& selection) {
  return update_chunks(array, selection, nullptr);
}

Task<Status> RankWriter::update_chunks(WritableObject& array, const Selection& selection,
                                       const MemoryView* source) try {
  if (!is_writable()) co_return co_await get_closed_error();
  CO_RETURN_IF_ERROR(check_object(array));
  const auto layout = source != nullptr ? std::optional(MemoryLayout(*source)) : std::nullopt;
  const CellGrid grid =
      layout_.data_count == 1
          ? CellGrid()
          : make_chunk_grid(array.array.value(), layout_.data_count, array.has_rotated_cells);
  CO_RETURN_IF_ERROR(
      validate_pieces(context_.write_buffer, array.array.value(), selection, layout, grid));
  const auto splitter = split_selection(array.array.value(), selection, layout);
  CO_RETURN_IF_ERROR(splitter);

  PartialUpdateGuard guard(*this);
  catalog_.declare_object(array);
  array.has_records = true;
  writes_.add_elements(array.name);
  if (const std::string box =
          source == nullptr ? encode_large_box(*array.array, selection, layout_.group_count) : "";
      !box.empty()) {
    for (const GroupId group : layout_.get_group_ids()) {
      if (is_out_of_space()) CO_RETURN_IF_ERROR(co_await wait_for_space());
      buffer_->add_record(group,
                          {.kind = RecordKind::kPunchBox, .object = array.id, .region = box});
    }
    guard.dismiss();
    co_return Status();
  }
  for (ChunkPiece piece; (*splitter)->get_next_piece(piece);) {
    const Record record = make_chunk_record(array.id, piece, source != nullptr);
    const PayloadOptions options = make_chunk_options(*array.array, piece, source != nullptr, grid);
    context_.write_buffer.announce_record(
        count_budget_bytes(context_.write_buffer, record, options));
    if (is_out_of_space()) CO_RETURN_IF_ERROR(co_await wait_for_space());
    const GroupId group = get_group(array.id, piece.key, layout_);
    if (source == nullptr) {
      buffer_->add_record(group, record);
      continue;
    }
    session_->adds_data.store(true, std::memory_order_relaxed);
    session_->logical_bytes += piece.byte_count;
    buffer_->add_record(group, record, options, PieceSource(piece, source->data));
    start_conflict_check_if_due();
  }
  guard.dismiss();
  co_return Status();
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Task<Status> RankWriter::add_record(GroupId group, Record record) {
  if (!is_writable()) co_return co_await get_closed_error();
  context_.write_buffer.announce_record(record.key.size() + record.region.size() +
                                        record.payload.size());
  if (is_out_of_space()) CO_RETURN_IF_ERROR(co_await wait_for_space());
  buffer_->add_record(group, record);
  co_return Status();
}

void RankWriter::add_key_record(WritableObject& object, RecordKind kind, std::string_view key,
                                std::string_view value) {
  object.has_records = true;
  writes_.add_key(object.name, key);
  if (kind == RecordKind::kPut) session_->adds_data.store(true, std::memory_order_relaxed);
  session_->logical_bytes += key.size() + value.size();
  const Record record{.kind = kind, .object = object.id, .key = key};
  // A server can compare only values that are neither compressed nor coded.
  const PayloadOptions options = is_checked_record(record)
                                     ? PayloadOptions{value.size()}
                                     : make_value_options(value, layout_.data_count);
  buffer_->add_record(get_group(object.id, key, layout_), record, options, MemorySource{value});
  start_conflict_check_if_due();
}

Task<Status> RankWriter::put(WritableObject& object, std::string_view key,
                             std::string_view value) try {
  if (!is_writable()) co_return co_await get_closed_error();
  CO_RETURN_IF_ERROR(check_object(object));
  CO_RETURN_IF_ERROR(validate_pair(key, value));
  const size_t budget_bytes =
      count_budget_bytes(context_.write_buffer, key, value, layout_.data_count);
  CO_RETURN_IF_ERROR(context_.write_buffer.validate_record(budget_bytes));
  context_.write_buffer.announce_record(budget_bytes);
  PartialUpdateGuard guard(*this);
  if (is_out_of_space()) CO_RETURN_IF_ERROR(co_await wait_for_space());
  add_key_record(object, RecordKind::kPut, key, value);
  guard.dismiss();
  co_return Status();
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Task<Status> RankWriter::put_many(WritableObject& object, std::span<const KeyValuePair> pairs) try {
  if (!is_writable()) co_return co_await get_closed_error();
  CO_RETURN_IF_ERROR(check_object(object));
  for (const KeyValuePair& pair : pairs) {
    CO_RETURN_IF_ERROR(validate_pair(pair.key, pair.value));
    CO_RETURN_IF_ERROR(context_.write_buffer.validate_record(
        count_budget_bytes(context_.write_buffer, pair.key, pair.value, layout_.data_count)));
  }
  PartialUpdateGuard guard(*this);
  for (const KeyValuePair& pair : pairs) {
    context_.write_buffer.announce_record(
        count_budget_bytes(context_.write_buffer, pair.key, pair.value, layout_.data_count));
    if (is_out_of_space()) CO_RETURN_IF_ERROR(co_await wait_for_space());
    add_key_record(object, RecordKind::kPut, pair.key, pair.value);
  }
  guard.dismiss();
  co_return Status();
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Task<Status> RankWriter::delete_keys(WritableObject& object,
                                     std::span<const std::string> keys) try {
  if (!is_writable()) co_return co_await get_closed_error();
  CO_RETURN_IF_ERROR(check_object(object));
  for (const std::string& key : keys) CO_RETURN_IF_ERROR(validate_key(key));
  PartialUpdateGuard guard(*this);
  for (const std::string& key : keys) {
    if (is_out_of_space()) CO_RETURN_IF_ERROR(co_await wait_for_space());
    add_key_record(object, RecordKind::kDeleteKey, key, {});
  }
  guard.dismiss();
  co_return Status();
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

// Only rank 0 checks, each time that its bytes have doubled, which bounds the coordinator's load.
void RankWriter::start_conflict_check_if_due() {
  if (!session_->may_conflict || session_->rank != 0 ||
      session_->logical_bytes < next_conflict_check_bytes_) {
    return;
  }
  next_conflict_check_bytes_ = 2 * session_->logical_bytes;
  context_.dispatcher.post([&context = context_, session = session_, writes = writes_]() mutable {
    context.tasks.spawn(context.epochs.check_conflict(session, std::move(writes), false),
                        [](const Status&) {});
  });
}

Task<Status> RankWriter::check_conflict(bool uses_default_read_epoch) {
  if (!is_writable()) co_return co_await get_closed_error();
  if (!session_->may_conflict && !uses_default_read_epoch) co_return Status();
  const Status status = co_await context_.dispatcher.call(
      context_.epochs.check_conflict(session_, writes_, uses_default_read_epoch));
  if (status.code() != ErrorCode::kEpochAborted) co_return status;
  // The decision names the item.
  co_return is_abort_deferred_ ? Status() : get_status(co_await observe_outcome());
}

void RankWriter::finish() {
  session_->is_commit_called = true;
  if (is_finished_.exchange(true) || session_->epoch->is_closed) return;
  if (session_->epoch->should_record_name_digest.exchange(false)) {
    record_name_digest_after_commit(context_, session_);
  }
  declare_and_finish(context_, {session_, buffer_, catalog_.list_declarations(writes_),
                                std::exchange(writes_, {})});
}

void RankWriter::size_backlog() { context_.write_buffer.size_backlog(*session_->epoch); }

Task<Result<CommitResult>> RankWriter::observe_outcome() {
  Result<CommitResult> outcome =
      co_await context_.dispatcher.call(EpochTracker::wait_for_decision(session_));
  session_->observe_outcome(outcome);
  co_return outcome;
}

Task<Result<CommitResult>> RankWriter::commit() {
  finish();
  co_return co_await observe_outcome();
}

Task<Status> RankWriter::abort(std::string_view reason) {
  if (is_finished_) {
    context_.dispatcher.post([&context = context_, session = session_, text = std::string(reason)] {
      context.epochs.abort_epoch(*session, text);
    });
  } else {
    abort_unfinished(std::string(reason));
  }
  const Result<CommitResult> outcome = co_await observe_outcome();
  if (outcome.is_ok()) co_return co_await get_closed_error();
  co_return is_abort(outcome.status()) ? Status() : outcome.status();
}

}  // namespace epochstore::client
