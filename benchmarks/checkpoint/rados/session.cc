// One vectored operation per rank, call and object, with many operations in flight.
#include <algorithm>
#include <list>

#include "benchmarks/checkpoint/rados/layout.h"
#include "benchmarks/checkpoint/rados/operation_queue.h"
#include "common/error.h"

namespace epochstore::bench {
namespace {

using Piece = ObjectLayout::Piece;

constexpr uint64_t kKeysPerObject = 128;
// Messages with more sub-operations overflow 16-bit counts in the OSD protocol.
constexpr size_t kMaxExtentCount = 1024;

std::string get_key_object_name(uint64_t key_id) {
  return fmt::format("metadata.{}", key_id / kKeysPerObject);
}

std::vector<ObjectLayout> create_layouts(const std::vector<ArrayDefinition>& arrays,
                                         uint64_t chunk_bytes) {
  std::vector<ObjectLayout> layouts;
  layouts.reserve(arrays.size());
  for (const ArrayDefinition& array : arrays) layouts.emplace_back(array, chunk_bytes);
  return layouts;
}

class RadosWriter final : public EpochWriter {
 public:
  RadosWriter(librados::IoCtx context, std::vector<ObjectLayout> layouts)
      : context_(std::move(context)), layouts_(std::move(layouts)) {}

  Status begin_rank(uint32_t /*rank*/) override { return {}; }
  Status finish_rank() override { return {}; }

  Status write_array(const ArrayAccess& write, std::span<const uint64_t> elements) override {
    for (const auto& [name, pieces] : layouts_[write.array].split_selection(write.selection)) {
      for (std::span remaining(pieces); !remaining.empty();) {
        librados::ObjectWriteOperation operation;
        size_t byte_count = 0;
        for (size_t count = 0; count < kMaxExtentCount && !remaining.empty(); ++count) {
          byte_count += append_extent(operation, remaining, elements);
        }
        RETURN_IF_ERROR(submit_operation(name, operation, byte_count));
      }
    }
    return {};
  }

  Status update_keys(std::vector<KeyUpdate> updates) override {
    struct Changes {
      std::map<std::string, librados::bufferlist> values;
      std::set<std::string> deleted_keys;
    };
    std::map<std::string, Changes> objects;
    for (const KeyUpdate& update : updates) {
      Changes& changes = objects[get_key_object_name(update.key_id)];
      if (update.value) {
        changes.values[KeySpace::format_key(update.key_id)].append(*update.value);
      } else {
        changes.deleted_keys.insert(KeySpace::format_key(update.key_id));
      }
    }
    for (const auto& [name, changes] : objects) {
      librados::ObjectWriteOperation operation;
      operation.omap_set(changes.values);
      if (!changes.deleted_keys.empty()) operation.omap_rm_keys(changes.deleted_keys);
      RETURN_IF_ERROR(submit_operation(name, operation, 0));
    }
    return {};
  }

  Result<Decision> wait_for_decision() override { return queue_.wait_for_writes(); }

 private:
  // Consumes the adjacent pieces at the front of `pieces`, and returns their size.
  static size_t append_extent(librados::ObjectWriteOperation& operation,
                              std::span<const Piece>& pieces, std::span<const uint64_t> elements) {
    const uint64_t begin = pieces.front().object_offset;
    uint64_t end = begin;
    size_t piece_count = 0;
    while (piece_count < pieces.size() && pieces[piece_count].object_offset == end) {
      end += pieces[piece_count++].length;
    }
    ceph::bufferptr buffer((end - begin) * kElementBytes);
    auto* output = reinterpret_cast<uint64_t*>(buffer.c_str());
    for (const Piece& piece : pieces.first(piece_count)) {
      for (uint64_t index = 0; index < piece.length; ++index) {
        *output++ = elements[piece.selection_offset + index * piece.selection_stride];
      }
    }
    pieces = pieces.subspan(piece_count);
    librados::bufferlist data;
    data.append(buffer);
    operation.write(begin * kElementBytes, data);
    return buffer.length();
  }

  Status submit_operation(const std::string& name, librados::ObjectWriteOperation& operation,
                          size_t byte_count) {
    RETURN_IF_ERROR(queue_.wait_until_below(kMaxPendingOperationCount, kMaxPendingBytes));
    EPOCHSTORE_CHECK(context_.aio_operate(name, queue_.add_operation(byte_count), &operation) == 0);
    return {};
  }

  librados::IoCtx context_;
  std::vector<ObjectLayout> layouts_;
  OperationQueue queue_;
};

class RadosReader final : public SnapshotReader {
 public:
  RadosReader(librados::IoCtx context, const Commit& commit, uint64_t chunk_bytes)
      : context_(std::move(context)), epoch_(commit.epoch()), chunk_bytes_(chunk_bytes) {
    context_.snap_set_read(commit.snapshot_id());
  }

  EpochNumber get_epoch() const override { return epoch_; }
  Status release() override { return {}; }

  Status open_objects(const std::vector<ArrayDefinition>& arrays, bool /*has_keys*/) override {
    layouts_ = create_layouts(arrays, chunk_bytes_);
    return {};
  }

  // Reads the one extent of each object that spans the selection: BlueStore serves that faster
  // than many short extents.
  Status read_array(const ArrayAccess& read, std::span<uint64_t> elements) override {
    const ObjectLayout::Pieces objects = layouts_[read.array].split_selection(read.selection);
    std::list<librados::bufferlist> buffers;
    OperationQueue queue;
    for (const auto& [name, pieces] : objects) {
      EPOCHSTORE_CHECK(context_.aio_read(name, queue.add_operation(0), &buffers.emplace_back(),
                                         get_extent_bytes(pieces),
                                         pieces.front().object_offset * kElementBytes) == 0);
    }
    RETURN_IF_ERROR(queue.wait_until_below(0, 0));
    for (const auto& [name, pieces] : objects) {
      copy_pieces(buffers.front(), pieces, elements);
      buffers.pop_front();
    }
    return {};
  }

  Result<Values> read_keys(std::span<const uint64_t> key_ids) override {
    struct Request {
      std::set<std::string> keys;
      std::map<std::string, librados::bufferlist> values;
      int result = 0;
    };
    std::map<std::string, Request> requests;
    for (const uint64_t id : key_ids) {
      requests[get_key_object_name(id)].keys.insert(KeySpace::format_key(id));
    }
    OperationQueue queue;
    for (auto& [name, request] : requests) {
      librados::ObjectReadOperation operation;
      operation.omap_get_vals_by_keys(request.keys, &request.values, &request.result);
      EPOCHSTORE_CHECK(context_.aio_operate(name, queue.add_operation(0), &operation, nullptr) ==
                       0);
    }
    RETURN_IF_ERROR(queue.wait_until_below(0, 0));
    Values values;
    for (const uint64_t id : key_ids) {
      const auto& stored_values = requests[get_key_object_name(id)].values;
      const auto entry = stored_values.find(KeySpace::format_key(id));
      values.push_back(entry == stored_values.end() ? std::nullopt
                                                    : std::optional(entry->second.to_str()));
    }
    return values;
  }

 private:
  static uint64_t get_extent_bytes(const std::vector<Piece>& pieces) {
    return (pieces.back().object_offset + pieces.back().length - pieces.front().object_offset) *
           kElementBytes;
  }

  static void copy_pieces(librados::bufferlist& buffer, const std::vector<Piece>& pieces,
                          std::span<uint64_t> elements) {
    // A read ends at the object's last written byte.
    buffer.append_zero(get_extent_bytes(pieces) - buffer.length());
    const char* extent = buffer.c_str();
    for (const Piece& piece : pieces) {
      const char* input =
          extent + (piece.object_offset - pieces.front().object_offset) * kElementBytes;
      for (uint64_t index = 0; index < piece.length; ++index, input += kElementBytes) {
        std::memcpy(&elements[piece.selection_offset + index * piece.selection_stride], input,
                    kElementBytes);
      }
    }
  }

  librados::IoCtx context_;
  const EpochNumber epoch_;
  const uint64_t chunk_bytes_;
  std::vector<ObjectLayout> layouts_;
};

class RadosSession final : public Session {
 public:
  RadosSession(std::unique_ptr<Pool> pool, uint64_t chunk_bytes)
      : pool_(std::move(pool)), chunk_bytes_(chunk_bytes) {}

  Result<std::unique_ptr<EpochWriter>> open_epoch(EpochNumber /*epoch*/, Range /*ranks*/,
                                                  std::vector<ArrayDefinition> arrays,
                                                  std::span<const Commit> commits,
                                                  bool /*is_independent*/) override {
    std::vector<librados::snap_t> snapshot_ids;  // Newest first.
    for (const Commit& commit : commits.last(std::min<size_t>(commits.size(), kRetainCount))) {
      snapshot_ids.insert(snapshot_ids.begin(), commit.snapshot_id());
    }
    librados::IoCtx context = pool_->create_context();
    const librados::snap_t sequence = snapshot_ids.empty() ? 0 : snapshot_ids.front();
    RETURN_IF_ERROR(check_rados_result(
        context.selfmanaged_snap_set_write_ctx(sequence, snapshot_ids), "set snapshot context"));
    return {std::make_unique<RadosWriter>(context, create_layouts(arrays, chunk_bytes_))};
  }

  Result<std::unique_ptr<SnapshotReader>> acquire_snapshot(const Commit& known_commit) override {
    return {std::make_unique<RadosReader>(pool_->create_context(), known_commit, chunk_bytes_)};
  }

 private:
  std::unique_ptr<Pool> pool_;
  const uint64_t chunk_bytes_;
};

}  // namespace

Result<std::unique_ptr<Session>> connect_rados_session(const CheckpointOptions& options,
                                                       const std::string& container_name) {
  auto pool = Pool::connect(options.config_path, container_name, 0);
  RETURN_IF_ERROR(pool);
  return {std::make_unique<RadosSession>(*std::move(pool), options.chunk_bytes)};
}

}  // namespace epochstore::bench
