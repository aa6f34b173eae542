#include "client/library/collective.h"

#include <algorithm>
#include <vector>

#include "common/error.h"
#include "epochstore/limits.h"

namespace epochstore::client {
namespace {

constexpr size_t kMaxMessageBytes = 2048;
// A reduced status has, from the highest bits: the priority, size - rank, and the error code.
constexpr int kRankShift = 8;
constexpr int kPriorityShift = 40;

Result<std::string> broadcast_message(const Communicator& communicator, std::string_view message,
                                      bool is_sender) {
  std::vector<int64_t> bytes(kMaxMessageBytes);
  if (is_sender) {
    std::ranges::transform(message.substr(0, kMaxMessageBytes), bytes.begin(),
                           [](char byte) { return static_cast<unsigned char>(byte); });
  }
  RETURN_IF_ERROR(communicator.reduce_max(bytes));
  return std::string(bytes.begin(), std::ranges::find(bytes, 0));
}

}  // namespace

Status validate_communicator(const Communicator& communicator) {
  if (communicator.rank >= communicator.size) {
    return make_error(ErrorCode::kInvalidArgument, "rank {} must be below size {}",
                      communicator.rank, communicator.size);
  }
  if (communicator.size > kMaxWriterCount) {
    return make_error(ErrorCode::kLimitExceeded, "size is {}, and the limit is {}",
                      communicator.size, kMaxWriterCount);
  }
  if (communicator.size == 1 || communicator.reduce_max) return {};
  return make_error(ErrorCode::kInvalidArgument, "reduce_max is required if size is {}",
                    communicator.size);
}

Status reduce_status(const Communicator& communicator, const Status& status, uint8_t priority,
                     std::span<int64_t> values) {
  if (communicator.size == 1) return status;
  // An interrupted rank leaves its call, so all others must too.
  if (status.code() == ErrorCode::kInterrupted) priority = UINT8_MAX;
  const int64_t own_status = int64_t{priority} << kPriorityShift |
                             int64_t{communicator.size - communicator.rank} << kRankShift |
                             static_cast<int64_t>(status.code());
  std::vector<int64_t> reduced(values.begin(), values.end());
  reduced.push_back(own_status);
  RETURN_IF_ERROR(communicator.reduce_max(reduced));
  std::copy_n(reduced.begin(), values.size(), values.begin());
  const auto code = static_cast<ErrorCode>(static_cast<uint8_t>(reduced.back()));
  if (code == ErrorCode::kOk) return {};
  Result<std::string> message =
      broadcast_message(communicator, status.message(), reduced.back() == own_status);
  RETURN_IF_ERROR(message);
  return {code, *std::move(message)};
}

}  // namespace epochstore::client
