#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace epochstore {

// Applications number epochs from 1. Epoch 0 is the empty state of a new container.
using EpochNumber = uint64_t;
using Shape = std::vector<uint64_t>;

// Little-endian element types. The values are part of the disk format and of the C API.
enum class DataType : uint8_t {
  kInt8 = 1,
  kInt16 = 2,
  kInt32 = 3,
  kInt64 = 4,
  kUint8 = 5,
  kUint16 = 6,
  kUint32 = 7,
  kUint64 = 8,
  kFloat16 = 9,
  kFloat32 = 10,
  kFloat64 = 11,
  kComplex64 = 12,
  kComplex128 = 13,
  kBool = 14,
  kBytes = 15,  // Fixed-width byte strings of ArraySpec::element_bytes each.
};

// Arrays are row-major. A shape with no dimensions is a scalar.
struct ArraySpec {
  DataType data_type = DataType::kFloat64;
  Shape shape;
  Shape chunk_shape;                         // Empty: the stored one, or an automatic one.
  std::string fill_value;                    // One element's bytes. Empty: the stored one, or 0.
  std::vector<std::string> dimension_names;  // Empty, or one per dimension.
  uint32_t element_bytes = 0;                // Required for kBytes; otherwise derived.
  // Whether writes are compressed losslessly. Empty: as stored, or true for a new array. A stored
  // specification has either false or nothing.
  std::optional<bool> compression;

  bool operator==(const ArraySpec&) const = default;
};

// Elements start[d] + i * step[d] for i < count[d], in row-major order.
struct Hyperslab {
  Shape start;
  Shape count;
  Shape step;  // Empty: 1 in every dimension.
};

// Row-major element indexes into the array's current shape, in any order. If a write names an
// element twice, the later one wins.
struct IndexList {
  std::vector<uint64_t> indexes;
};

using Selection = std::variant<Hyperslab, IndexList>;

// Caller memory that holds the selected elements, in selection order.
template <typename Byte>
struct BasicMemoryView {
  Byte* data = nullptr;   // The first selected element.
  size_t byte_count = 0;  // Selected elements times element size; checked against the selection.
  // Byte distance between neighbours in each dimension of the selection (one for an IndexList).
  // Empty: contiguous. Strides exclude halo cells or transpose without a copy by the caller.
  std::vector<int64_t> strides;
};
using MemoryView = BasicMemoryView<const void>;
using MutableMemoryView = BasicMemoryView<void>;

// UTF-8 text if `data_type` is empty, otherwise packed elements.
struct Attribute {
  std::optional<DataType> data_type;
  bool is_scalar = true;  // Distinguishes a number from a vector of one number.
  std::string bytes;

  bool operator==(const Attribute&) const = default;
};
using Attributes = std::map<std::string, Attribute>;

struct ObjectInfo {
  std::string name;
  std::optional<ArraySpec> array;  // Empty for a key-value object.
};

struct KeyValuePair {
  std::string key;
  std::string value;

  bool operator==(const KeyValuePair&) const = default;
};

struct ListOptions {
  std::string prefix;
  std::string start_key;  // Inclusive. Pass the previous page's `next_start_key`.
  uint32_t limit = 1000;
  bool include_values = false;
};

// Entries in ascending byte order of their keys or names.
template <typename Entry>
struct Page {
  std::vector<Entry> entries;
  std::optional<std::string> next_start_key;  // Empty on the last page.
};

// Retains the first epoch that commits in each `interval`, for `duration`.
struct AgeRule {
  std::chrono::milliseconds interval{};
  std::chrono::milliseconds duration{};

  bool operator==(const AgeRule&) const = default;
};

struct RetainedEpoch {
  EpochNumber epoch = 0;
  // Empty if it committed before an upgrade to 0.4.0 or a rebuild of the coordinators' log.
  std::optional<std::chrono::system_clock::time_point> commit_time;
};

struct NamedSnapshot {
  std::string name;
  EpochNumber epoch = 0;

  bool operator==(const NamedSnapshot&) const = default;
};

enum class Replication : uint8_t {
  kImmediate,  // A commit has three copies, unless a server is down, slow or catching up.
  // A commit has two copies, and the servers make the third afterwards. With idle time between
  // epochs, a checkpoint then takes two thirds of the time. It is not the default, because the
  // newest epoch meanwhile survives one loss per group instead of two. Choose it if the job waits
  // for its checkpoints. See journal/design/deferred-replication.md.
  kDeferred,
};

// An empty field keeps the default or the current value.
struct ContainerOptions {
  std::optional<uint32_t> retain_count;                     // Default 2.
  std::optional<std::chrono::milliseconds> writer_timeout;  // Default 30 s.
  std::optional<std::chrono::milliseconds> stall_timeout;   // Default 2 min.
  std::optional<std::chrono::milliseconds> epoch_timeout;   // Default 10 min.
  // Retains these epochs besides the newest `retain_count`. Default: no rules.
  std::optional<std::vector<AgeRule>> retain_by_age;
  std::optional<Replication> replication;  // Default kImmediate.
  std::optional<uint64_t> quota_bytes;     // See Quota. Default: no quota.
  // The next two apply when the container is created, and never change.
  // An erasure code such as "8+2", which needs 10 failure domains. Default: three full copies.
  std::optional<std::string> code;
  // How many groups hold the container. Fewer make each commit cheaper. Default: all.
  std::optional<uint32_t> group_count;
};

inline constexpr uint64_t kMaxQuotaBytes = uint64_t{1} << 62;

// An epoch that writes data aborts if its bytes and `used_bytes` together exceed `quota_bytes`.
struct Quota {
  std::optional<uint64_t> quota_bytes;  // From 1 to kMaxQuotaBytes.
  uint64_t used_bytes = 0;  // An estimate of one copy of the retained epochs, after compression.
};

struct EpochOptions {
  std::string run_id;  // Unique per job launch, equal on all ranks.
  uint32_t rank = 0;
  uint32_t writer_count = 1;
  // For an epoch that depends on no earlier one, such as a full checkpoint. It has no conflicts,
  // and does not abort with an earlier epoch of this rank whose outcome is unobserved.
  bool independent = false;
  std::optional<std::chrono::milliseconds> writer_timeout;
  // Like `read_epoch`, but an update of any item of the container by another run conflicts.
  std::optional<EpochNumber> base_epoch;
  // Of this run's Takeover, or 0. The join fails with kFenced after any later takeover.
  uint64_t owner_generation = 0;
  // For tools that write once. The join fails with kConflict while the run that opened the last
  // epoch is alive, since that run may count on the next epoch number.
  bool yields_to_active_run = false;
  // The epoch that the program has read. This epoch aborts with a conflict if another run has
  // updated one of its arrays, keys or attributes after that. The default is 0, or for the owner
  // the epoch of its takeover. A rank sets at most one of `independent`, `base_epoch`, `read_epoch`
  // and `overwrite`.
  std::optional<EpochNumber> read_epoch;
  // Uses the highest committed epoch at the join as `read_epoch`.
  bool overwrite = false;
  // Conflicts are checked as if no other epoch had this `run_id`. For threads that share a
  // `run_id`, and must not overwrite each other's updates.
  bool is_separate_run = false;
};

struct TakeoverOptions {
  std::string run_id;
  bool force = false;  // Also fences an owner that is alive.
  // The run's first epoch replaces all contents, as an import does. The takeover then does not
  // copy the restart epoch that an operator has chosen. It also fences the run that opened the last
  // epoch, unless this process belongs to that run.
  bool replaces_contents = false;
  // Without `force`, also fails with kConflict while a run that is no owner is alive or has an
  // undecided epoch.
  bool yields_to_active_run = false;
  // If set, the takeover fences this run even if it is alive. It fails with kConflict unless that
  // run is the active one and has opened all undecided epochs.
  std::string replaced_run_id{};
  // The silence after which this process counts as dead. Default: the container's.
  std::optional<std::chrono::milliseconds> writer_timeout{};
  // If set, the takeover fails with kConflict, and fences nobody, unless the last one returned this
  // owner_generation. That holds even with `force`.
  std::optional<uint64_t> expected_generation{};
  // Of the pin of Takeover::snapshot, which outlasts a launch that is killed during its restart on
  // another host. Default: the pin never expires.
  std::optional<std::chrono::milliseconds> restart_time_to_live{};
};

struct CommitResult {
  EpochNumber epoch = 0;
  // 3 if all data that a read at `epoch` needs had three durable copies at the decision, whichever
  // epoch wrote it. Otherwise 2, which every commit has of its own writes.
  uint32_t min_copy_count = 0;
  // When this rank had called commit and all its writes were acknowledged.
  std::chrono::steady_clock::time_point acknowledgement_time;
};

// At most one of `epoch` and `name`. With neither, the highest committed epoch is pinned.
struct SnapshotOptions {
  std::optional<EpochNumber> epoch;
  std::optional<std::string> name;
  std::optional<std::chrono::milliseconds> time_to_live;  // Default: the pin never expires.
};

}  // namespace epochstore
