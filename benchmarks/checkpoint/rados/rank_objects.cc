#include "benchmarks/checkpoint/rados/rank_objects.h"

#include <blosc.h>

#include <list>
#include <mutex>

#include "benchmarks/checkpoint/rados/operation_queue.h"
#include "common/coding.h"

// object: the offset of each frame and of the end (8 bytes each), one frame per write, and a last
//         frame with the keys
namespace epochstore::bench {
namespace {

constexpr int kBloscLevel = 5;  // The default of Zarr and HDF5.

std::string get_object_name(EpochNumber epoch, uint32_t rank) {
  return fmt::format("checkpoint.{}.{}", epoch, rank);
}

class RankObjectWriter final : public EpochWriter {
 public:
  RankObjectWriter(librados::IoCtx context, EpochNumber epoch, const std::string& blosc_codec)
      : context_(std::move(context)), epoch_(epoch), blosc_codec_(blosc_codec) {}

  Status begin_rank(uint32_t rank) override {
    rank_ = rank;
    return {};
  }

  Status write_array(const ArrayAccess& /*write*/, std::span<const uint64_t> elements) override {
    frame_offsets_.push_back(frames_.length());
    const size_t size = elements.size_bytes();
    if (blosc_codec_.empty()) {
      frames_.append(reinterpret_cast<const char*>(elements.data()), size);
      return {};
    }
    ceph::bufferptr frame(size + BLOSC_MAX_OVERHEAD);
    const int frame_bytes = blosc_compress_ctx(
        kBloscLevel, BLOSC_SHUFFLE, kElementBytes, size, elements.data(), frame.c_str(),
        frame.length(), blosc_codec_.c_str(), /*blocksize=*/0, /*numinternalthreads=*/1);
    EPOCHSTORE_CHECK(frame_bytes > 0);
    frames_.append(frame, 0, frame_bytes);
    return {};
  }

  Status update_keys(std::vector<KeyUpdate> updates) override {
    for (const KeyUpdate& update : updates) {
      append_varint(keys_, update.key_id);
      append_length_prefixed(keys_, update.value.value_or(""));
    }
    return {};
  }

  Status finish_rank() override {
    frame_offsets_.push_back(frames_.length());
    frames_.append(std::exchange(keys_, {}));
    frame_offsets_.push_back(frames_.length());
    std::string header;
    for (const uint64_t offset : frame_offsets_) {
      append_fixed(header, frame_offsets_.size() * sizeof(uint64_t) + offset);
    }
    frame_offsets_.clear();
    librados::bufferlist object;
    object.append(header);
    object.claim_append(frames_);
    RETURN_IF_ERROR(queue_.wait_until_below(kMaxPendingOperationCount, kMaxPendingBytes));
    EPOCHSTORE_CHECK(context_.aio_write_full(get_object_name(epoch_, rank_),
                                             queue_.add_operation(object.length()), object) == 0);
    return {};
  }

  Result<Decision> wait_for_decision() override { return queue_.wait_for_writes(); }

 private:
  librados::IoCtx context_;
  const EpochNumber epoch_;
  const std::string& blosc_codec_;
  uint32_t rank_ = 0;
  librados::bufferlist frames_;
  std::vector<uint64_t> frame_offsets_;
  std::string keys_;
  OperationQueue queue_;
};

// Which rank wrote what.
struct Decomposition {
  explicit Decomposition(const WorkloadOptions& options) : workload(create_workload(options)) {
    const std::array<EpochNumber, 1> history{1};
    for (uint32_t rank = 0; rank < options.writer_count; ++rank) {
      auto& [rows, columns] = tiles.emplace_back(Range{UINT64_MAX, 0}, Range{UINT64_MAX, 0});
      for (const ArrayAccess& write : workload->list_writes(0, rank)) {
        const auto [levels, write_rows, write_columns] = get_ranges(write);
        rows = {std::min(rows.begin, write_rows.begin), std::max(rows.end, write_rows.end)};
        columns = {std::min(columns.begin, write_columns.begin),
                   std::max(columns.end, write_columns.end)};
      }
      for (const KeyUpdate& update : workload->get_key_space().list_updates(history, rank)) {
        key_ranks[update.key_id] = rank;
      }
    }
  }

  // Returns the levels, rows and columns.
  static std::array<Range, 3> get_ranges(const ArrayAccess& access) {
    const auto& box = std::get<Hyperslab>(access.selection);
    std::array<Range, 3> ranges{Range{0, 1}};
    for (size_t index = 0; index < box.start.size(); ++index) {
      ranges[ranges.size() - box.start.size() + index] = {box.start[index],
                                                          box.start[index] + box.count[index]};
    }
    return ranges;
  }

  std::unique_ptr<Workload> workload;
  std::vector<std::pair<Range, Range>> tiles;  // The rows and columns of each rank.
  std::map<uint64_t, uint32_t> key_ranks;
};

// Copies the elements that `source_box` and `target_box` share.
void copy_intersection(const std::array<Range, 3>& source_box, const char* source,
                       const std::array<Range, 3>& target_box, uint64_t* target) {
  std::array<Range, 3> shared;
  std::ranges::transform(source_box, target_box, shared.begin(), [](Range left, Range right) {
    return Range{std::max(left.begin, right.begin), std::min(left.end, right.end)};
  });
  for (uint64_t level = shared[0].begin; level < shared[0].end; ++level) {
    for (uint64_t row = shared[1].begin; row < shared[1].end; ++row) {
      const auto get_offset = [&](const std::array<Range, 3>& box) {
        return ((level - box[0].begin) * box[1].get_length() + row - box[1].begin) *
                   box[2].get_length() +
               shared[2].begin - box[2].begin;
      };
      std::memcpy(target + get_offset(target_box), source + get_offset(source_box) * kElementBytes,
                  shared[2].get_length() * kElementBytes);
    }
  }
}

class RankObjectReader final : public SnapshotReader {
 public:
  RankObjectReader(librados::IoCtx context, EpochNumber epoch, const Decomposition& decomposition,
                   bool is_compressed)
      : context_(std::move(context)),
        epoch_(epoch),
        decomposition_(decomposition),
        is_compressed_(is_compressed) {}

  EpochNumber get_epoch() const override { return epoch_; }
  Status release() override { return {}; }
  Status open_objects(const std::vector<ArrayDefinition>& /*arrays*/, bool /*has_keys*/) override {
    return {};
  }

  Status read_array(const ArrayAccess& read, std::span<uint64_t> elements) override {
    const std::array<Range, 3> box = Decomposition::get_ranges(read);
    std::list<Frame> frames;
    for (uint32_t rank = 0; rank < decomposition_.tiles.size(); ++rank) {
      const auto& [rows, columns] = decomposition_.tiles[rank];
      if (!rows.overlaps(box[1]) || !columns.overlaps(box[2])) continue;
      const std::vector<ArrayAccess> writes = decomposition_.workload->list_writes(0, rank);
      for (size_t index = 0; index < writes.size(); ++index) {
        const std::array<Range, 3> write_box = Decomposition::get_ranges(writes[index]);
        if (writes[index].array == read.array &&
            std::ranges::equal(box, write_box, &Range::overlaps)) {
          frames.push_back({rank, index, write_box});
        }
      }
    }
    RETURN_IF_ERROR(read_frames(frames));
    std::ranges::fill(elements, 0);
    std::vector<char> decoded;
    for (Frame& frame : frames) {
      decoded.resize(kElementBytes * frame.box[0].get_length() * frame.box[1].get_length() *
                     frame.box[2].get_length());
      const int64_t size = is_compressed_ ? blosc_decompress_ctx(frame.bytes.c_str(),
                                                                 decoded.data(), decoded.size(), 1)
                                          : int64_t{frame.bytes.length()};
      if (size != std::ssize(decoded)) {
        return make_error(ErrorCode::kCorruption, "frame {} of rank {} has {} bytes; expected {}",
                          frame.index, frame.rank, size, decoded.size());
      }
      copy_intersection(frame.box, is_compressed_ ? decoded.data() : frame.bytes.c_str(), box,
                        elements.data());
    }
    return {};
  }

  Result<Values> read_keys(std::span<const uint64_t> key_ids) override {
    std::set<uint32_t> ranks;
    for (const uint64_t id : key_ids) ranks.insert(decomposition_.key_ranks.at(id));
    std::list<Frame> frames;
    for (const uint32_t rank : ranks) {
      frames.push_back({rank, decomposition_.workload->list_writes(0, rank).size()});
    }
    RETURN_IF_ERROR(read_frames(frames));
    std::map<uint64_t, std::optional<std::string>> stored_values;
    for (Frame& frame : frames) {
      for (ByteReader reader({frame.bytes.c_str(), frame.bytes.length()}); !reader.is_at_end();) {
        const uint64_t id = reader.read_varint();
        stored_values[id] = reader.read_length_prefixed();
      }
    }
    Values values;
    for (const uint64_t id : key_ids) values.push_back(stored_values[id]);
    return values;
  }

 private:
  struct Frame {
    uint32_t rank = 0;
    size_t index = 0;
    std::array<Range, 3> box;
    librados::bufferlist bytes;
    librados::bufferlist offsets;
  };

  Status read_frames(std::list<Frame>& frames) {
    OperationQueue queue;
    for (Frame& frame : frames) {
      EPOCHSTORE_CHECK(context_.aio_read(get_object_name(epoch_, frame.rank),
                                         queue.add_operation(0), &frame.offsets,
                                         2 * sizeof(uint64_t),
                                         frame.index * sizeof(uint64_t)) == 0);
    }
    RETURN_IF_ERROR(queue.wait_until_below(0, 0));
    for (Frame& frame : frames) {
      ByteReader offsets({frame.offsets.c_str(), frame.offsets.length()});
      const auto begin = offsets.read_fixed<uint64_t>();
      const auto end = offsets.read_fixed<uint64_t>();
      EPOCHSTORE_CHECK(context_.aio_read(get_object_name(epoch_, frame.rank),
                                         queue.add_operation(0), &frame.bytes, end - begin,
                                         begin) == 0);
    }
    RETURN_IF_ERROR(queue.wait_until_below(0, 0));
    // A removed object reads as unwritten, which is a violation unless its epoch has expired.
    frames.remove_if([](const Frame& frame) { return frame.bytes.length() == 0; });
    return {};
  }

  librados::IoCtx context_;
  const EpochNumber epoch_;
  const Decomposition& decomposition_;
  const bool is_compressed_;
};

class RankObjectSession final : public Session {
 public:
  RankObjectSession(std::unique_ptr<Pool> pool, const WorkloadOptions& options,
                    std::string blosc_codec)
      : pool_(std::move(pool)), options_(options), blosc_codec_(std::move(blosc_codec)) {}

  Result<std::unique_ptr<EpochWriter>> open_epoch(EpochNumber epoch, Range /*ranks*/,
                                                  std::vector<ArrayDefinition> /*arrays*/,
                                                  std::span<const Commit> /*commits*/,
                                                  bool /*is_independent*/) override {
    return {std::make_unique<RankObjectWriter>(pool_->create_context(), epoch, blosc_codec_)};
  }

  Result<std::unique_ptr<SnapshotReader>> acquire_snapshot(const Commit& known_commit) override {
    std::call_once(decomposition_flag_,
                   [&] { decomposition_ = std::make_unique<Decomposition>(options_); });
    return {std::make_unique<RankObjectReader>(pool_->create_context(), known_commit.epoch(),
                                               *decomposition_, !blosc_codec_.empty())};
  }

 private:
  std::unique_ptr<Pool> pool_;
  const WorkloadOptions& options_;
  const std::string blosc_codec_;
  std::once_flag decomposition_flag_;
  std::unique_ptr<Decomposition> decomposition_;  // Only readers need it.
};

}  // namespace

Result<std::unique_ptr<Session>> connect_rank_object_session(const CheckpointOptions& options,
                                                             const std::string& container_name,
                                                             std::string blosc_codec) {
  auto pool = Pool::connect(options.config_path, container_name, 0);
  RETURN_IF_ERROR(pool);
  return {std::make_unique<RankObjectSession>(*std::move(pool), options.workload,
                                              std::move(blosc_codec))};
}

Status remove_rank_objects(const Pool& pool, const CheckpointOptions& options, EpochNumber epoch) {
  librados::IoCtx context = pool.create_context();
  OperationQueue queue;
  for (uint32_t rank = 0; rank < options.workload.writer_count; ++rank) {
    EPOCHSTORE_CHECK(context.aio_remove(get_object_name(epoch, rank), queue.add_operation(0)) == 0);
  }
  return queue.wait_until_below(0, 0);
}

Result<double> measure_compression_ratio(const Pool& pool, const CheckpointOptions& options,
                                         EpochNumber epoch) {
  librados::IoCtx context = pool.create_context();
  uint64_t stored_bytes = 0;
  for (uint32_t rank = 0; rank < options.workload.writer_count; ++rank) {
    uint64_t size = 0;
    RETURN_IF_ERROR(check_rados_result(context.stat(get_object_name(epoch, rank), &size, nullptr),
                                       "get an object's size"));
    stored_bytes += size;
  }
  const std::array<uint32_t, 1> steps{0};
  return static_cast<double>(create_workload(options.workload)->count_visible_bytes(steps)) /
         static_cast<double>(stored_bytes);
}

}  // namespace epochstore::bench
