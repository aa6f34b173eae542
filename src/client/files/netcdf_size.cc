#include "client/files/netcdf_size.h"

#include <algorithm>
#include <array>
#include <vector>

#include "common/error.h"
#include "common/file_io.h"

namespace epochstore::files {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kDimensionTag = 10;
constexpr uint64_t kVariableTag = 11;
constexpr uint64_t kAttributeTag = 12;
// By nc_type, which starts at 1.
constexpr std::array<uint64_t, 12> kTypeBytes{0, 1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8};
// Sizes saturate here, above the size of any file, so that a sum of a few cannot overflow.
constexpr uint64_t kMaxSize = uint64_t{1} << 60;

uint64_t multiply_sizes(uint64_t left, uint64_t right) {
  return right != 0 && left > kMaxSize / right ? kMaxSize : left * right;
}

uint64_t pad_size(uint64_t size) { return (size + 3) / 4 * 4; }

// Follows the grammar in the "File Format Specifications" of the NetCDF User's Guide.
class HeaderParser {
 public:
  HeaderParser(int descriptor, uint64_t file_size, const fs::path& path, char version)
      : descriptor_(descriptor),
        file_size_(file_size),
        path_(path),
        count_bytes_(version == 5 ? 8 : 4),
        offset_bytes_(version == 1 ? 4 : 8) {}

  // Returns where the last declared element ends, or 0 if the file only starts like a NetCDF file.
  Result<uint64_t> compute_declared_size() {
    uint64_t record_count = read_count();
    // A writer that streams its records does not count them.
    const bool is_streamed = record_count == ~uint64_t{0} >> (64 - 8 * count_bytes_);
    if (is_streamed) record_count = 0;
    read_list(kDimensionTag, [&] { dimension_lengths_.push_back(read_count()); });
    skip_attributes();
    read_list(kVariableTag, [&] { read_variable(); });
    RETURN_IF_ERROR(status_);
    if (is_malformed_) return 0;
    record_count_ = record_count;
    has_counted_records_ = !is_streamed && record_variable_count_ != 0;
    if (record_count == 0 || record_variable_count_ == 0) return std::max(position_, fixed_end_);
    // The records of a single variable have no padding.
    const uint64_t stride = record_variable_count_ == 1 ? last_slab_bytes_ : record_bytes_;
    return std::max(
        {position_, fixed_end_, first_record_end_ + multiply_sizes(record_count - 1, stride)});
  }

  // Follows compute_declared_size(). The library counts a record only at a sync or close. Behind
  // counted records, a complete file can have the zeros of an initial size, or uninitialized
  // memory.
  Result<bool> has_uncounted_records(uint64_t declared_size, bool is_closed_by_writer) const {
    constexpr uint64_t kMaxPaddingBytes = 64 << 10;  // A diskless writer saves whole pages.
    if (!has_counted_records_ || (record_count_ > 0 && is_closed_by_writer)) return false;
    const uint64_t data_end = std::max(declared_size, records_start_);
    if (record_count_ == 0 && file_size_ > data_end + kMaxPaddingBytes) return true;
    std::string block(kMaxPaddingBytes, '\0');
    for (uint64_t offset = data_end + (record_count_ > 0 ? kMaxPaddingBytes : 0);
         offset < file_size_; offset += block.size()) {
      RETURN_IF_ERROR(read_at(descriptor_, offset, block, path_));
      if (block.find_first_not_of('\0') != std::string::npos) return true;
    }
    return false;
  }

 private:
  bool can_continue() const { return status_.is_ok() && !is_malformed_ && position_ <= file_size_; }

  // Reads a big-endian integer. Returns 0 once can_continue() is false.
  uint64_t read_integer(size_t byte_count) {
    const uint64_t start = position_;
    skip_bytes(byte_count);
    if (!can_continue()) return 0;
    if (position_ > buffer_offset_ + buffer_.size()) {
      buffer_offset_ = start;
      buffer_.assign(size_t{1} << 14, '\0');
      status_ = read_at(descriptor_, start, buffer_, path_).status();
    }
    uint64_t value = 0;
    for (const unsigned char byte : buffer_.substr(start - buffer_offset_, byte_count)) {
      value = value << 8 | byte;
    }
    return value;
  }

  uint64_t read_count() { return read_integer(count_bytes_); }

  void skip_bytes(uint64_t byte_count) {
    if (can_continue()) position_ += pad_size(std::min(byte_count, kMaxSize));
  }

  // Returns 0 if `index` is out of range, which makes the header malformed.
  uint64_t look_up(std::span<const uint64_t> table, uint64_t index) {
    if (index < table.size()) return table[index];
    is_malformed_ |= can_continue();
    return 0;
  }

  // Each item starts with a name, which this skips.
  void read_list(uint64_t expected_tag, const auto& read_item) {
    const uint64_t tag = read_integer(4);
    uint64_t count = read_count();
    is_malformed_ |= tag != expected_tag && (tag != 0 || count != 0);
    for (; count > 0 && can_continue(); --count) {
      const uint64_t name_bytes = read_count();
      is_malformed_ |= name_bytes == 0 && can_continue();
      skip_bytes(name_bytes);
      read_item();
    }
  }

  void skip_attributes() {
    read_list(kAttributeTag, [&] {
      const uint64_t element_bytes = look_up(kTypeBytes, read_integer(4));
      skip_bytes(multiply_sizes(element_bytes, read_count()));
    });
  }

  void read_variable() {
    bool has_records = false;
    uint64_t element_count = 1;
    for (uint64_t rank = read_count(); rank > 0 && can_continue(); --rank) {
      const uint64_t length = look_up(dimension_lengths_, read_count());
      has_records |= length == 0;
      if (length != 0) element_count = multiply_sizes(element_count, length);
    }
    skip_attributes();
    const uint64_t slab_bytes = multiply_sizes(element_count, look_up(kTypeBytes, read_integer(4)));
    skip_bytes(count_bytes_);  // `vsize` is redundant, and wrong above 4 GiB.
    const uint64_t end = std::min(read_integer(offset_bytes_), kMaxSize) + slab_bytes;
    uint64_t& section_end = has_records ? first_record_end_ : fixed_end_;
    section_end = std::max(section_end, end);
    if (!has_records) return;
    if (++record_variable_count_ == 1) records_start_ = end - slab_bytes;
    last_slab_bytes_ = slab_bytes;
    record_bytes_ = std::min(record_bytes_ + pad_size(slab_bytes), kMaxSize);
  }

  const int descriptor_;
  const uint64_t file_size_;
  const fs::path& path_;
  const size_t count_bytes_;
  const size_t offset_bytes_;
  Status status_;
  bool is_malformed_ = false;
  uint64_t position_ = 4;  // After the signature. It exceeds file_size_ if the header is truncated.
  std::string buffer_;
  uint64_t buffer_offset_ = 0;
  std::vector<uint64_t> dimension_lengths_;  // 0 for the record dimension.
  uint64_t fixed_end_ = 0;
  bool has_counted_records_ = false;
  uint64_t record_count_ = 0;
  uint64_t records_start_ = 0;
  uint64_t first_record_end_ = 0;
  uint64_t record_variable_count_ = 0;
  uint64_t record_bytes_ = 0;
  uint64_t last_slab_bytes_ = 0;
};

}  // namespace

Status check_netcdf_size(int descriptor, uint64_t file_size, const fs::path& path,
                         bool is_closed_by_writer) {
  std::array<char, 4> signature{};
  RETURN_IF_ERROR(read_at(descriptor, 0, signature, path));
  const char version = signature.back();
  if (std::string_view(signature.data(), 3) != "CDF" ||
      (version != 1 && version != 2 && version != 5)) {
    return {};
  }
  HeaderParser parser(descriptor, file_size, path, version);
  const auto size = parser.compute_declared_size();
  RETURN_IF_ERROR(size);
  const auto has_uncounted_records = parser.has_uncounted_records(*size, is_closed_by_writer);
  RETURN_IF_ERROR(has_uncounted_records);
  if (*has_uncounted_records) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is incomplete: it has {} bytes, but its NetCDF header counts only the "
                      "records of {}; if the rest is unused, cut the file with `truncate -s`",
                      path.native(), file_size, *size);
  }
  if (*size <= file_size) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} is incomplete: it has {} bytes, but its NetCDF header declares at least {}; "
      "if the rest is unwritten on purpose, extend the file with `truncate -s`",
      path.native(), file_size, *size);
}

}  // namespace epochstore::files
