#include "protocol/rpc/credit_window.h"

#include <gtest/gtest.h>

#include "simulated_runtime/simulation.h"

namespace epochstore {
namespace {

using namespace std::chrono_literals;

constexpr size_t kGrantBytes = 20'000;

// The test answers the window's calls in their order, as a server does.
class CreditWindowTest : public testing::Test {
 protected:
  struct Call {
    wire::Message request;
    BufferList payload;
    Callback<Response> respond;
  };

  // Returns the payload. `statuses_` gets the result.
  std::string send_write(size_t byte_count, std::function<bool()> is_obsolete = nullptr) {
    std::string bytes(byte_count, '\0');
    for (char& byte : bytes) byte = static_cast<char>(simulation_.get_random().generate());
    window_.send_write(
        ContainerId(1), {}, {Buffer::copy_from(bytes)},
        [this](const Response& response) { statuses_.push_back(response.status()); },
        std::move(is_obsolete));
    return bytes;
  }

  void answer_calls() {
    while (!calls_.empty()) {
      EXPECT_LE(std::ranges::count_if(
                    calls_,
                    [](const Call& call) { return call.request.write_credit().byte_count() != 0; }),
                max_request_count_);
      Call call = std::move(calls_.front());
      calls_.pop_front();
      call.respond(make_response(call));
      simulation_.run_for(1ms);
    }
  }

  simulation::Simulation simulation_{1};
  simulation::SimulatedNode& node_ = simulation_.add_node("client");
  LinkScheduler link_{node_, CreditWindow::kOutboundOptions};
  std::deque<Call> calls_;
  std::vector<Status> statuses_;
  std::string received_bytes_;
  std::map<uint64_t, size_t> grants_;  // Sizes by id.
  size_t grant_bytes_ = kGrantBytes;
  size_t max_request_count_ = LinkScheduler::kTransfersPerWindow;
  size_t uncredited_frame_count_ = 0;
  std::optional<size_t> failing_offset_;  // The piece at it gets an error.

 private:
  Completion<Response> start_call(wire::Message request, BufferList payload) {
    Completion<Response> response;
    calls_.push_back({std::move(request), std::move(payload), response.make_callback()});
    return response;
  }

  Response make_response(const Call& call) {
    Envelope response;
    if (call.request.has_write_credit()) {
      const wire::WriteCreditRequest& request = call.request.write_credit();
      EXPECT_LE(request.byte_count(), 2 * grant_bytes_);
      grants_.erase(request.returned_grant_id());
      if (request.byte_count() != 0) grants_[++grant_count_] = request.byte_count();
      response.message.mutable_write_credit_response()->set_grant_id(grant_count_);
      response.message.mutable_write_credit_response()->set_next_byte_count(grant_bytes_);
      return response;
    }
    const wire::WriteRequest& request = call.request.write();
    if (const auto grant = grants_.extract(request.grant_id())) {
      EXPECT_EQ(grant.mapped(), get_total_size(call.payload));
    } else {
      ++uncredited_frame_count_;
    }
    if (request.piece_offset() == failing_offset_) return Status(ErrorCode::kTimeout, "dropped");
    received_bytes_ += concatenate_buffers(call.payload).view();
    response.message.mutable_write_response()->set_max_uncredited_bytes(1000);
    return response;
  }

  uint64_t grant_count_ = 0;
  CreditWindow window_{
      node_,
      {.call = std::bind_front(&CreditWindowTest::start_call, this), .outbound_link = link_}};
};

TEST_F(CreditWindowTest, WritesOfAnySizeArriveInOrderWithinTheirGrants) {
  std::string expected_bytes;
  for (int index = 0; index < 100; ++index) {
    expected_bytes += send_write(simulation_.get_random().generate_between(1, 10 * kGrantBytes));
  }
  answer_calls();
  EXPECT_TRUE(received_bytes_ == expected_bytes);
  EXPECT_EQ(std::ranges::count_if(statuses_, &Status::is_ok), 100);
  EXPECT_EQ(uncredited_frame_count_, 0);
  EXPECT_TRUE(grants_.empty());
}

TEST_F(CreditWindowTest, RarelyUsedFastLinkCarriesWholeFramesAndFillsTheServersWindow) {
  grant_bytes_ = 4 * kWriteFrameBytes;
  max_request_count_ = CreditWindow::kMaxUnsentFrameCount;
  for (int index = 0; index < 3; ++index) {
    send_write(kWriteFrameBytes / 4);
    answer_calls();
    simulation_.run_for(10s);
  }
  for (int index = 0; index < 20; ++index) send_write(kWriteFrameBytes);
  EXPECT_EQ(calls_.size(), 16);
  for (const Call& call : calls_)
    EXPECT_EQ(call.request.write_credit().byte_count(), kWriteFrameBytes);
  answer_calls();
  EXPECT_EQ(std::ranges::count_if(statuses_, &Status::is_ok), 23);
}

TEST_F(CreditWindowTest, SmallWritesNeedNoCreditWithinTheServersAllowance) {
  send_write(400);
  answer_calls();
  EXPECT_EQ(uncredited_frame_count_, 0);
  for (int index = 0; index < 3; ++index) send_write(400);
  answer_calls();
  EXPECT_EQ(uncredited_frame_count_, 2);
}

TEST_F(CreditWindowTest, ObsoleteWriteReturnsItsGrantsAndSendsNothing) {
  send_write(100 * kGrantBytes, [] { return true; });
  answer_calls();
  ASSERT_EQ(statuses_.size(), 1);
  EXPECT_EQ(statuses_[0].code(), ErrorCode::kEpochClosed);
  EXPECT_TRUE(received_bytes_.empty());
  EXPECT_TRUE(grants_.empty());
}

TEST_F(CreditWindowTest, FailedPieceEndsOnlyItsOwnWrite) {
  failing_offset_ = LinkScheduler::kMinTransferBytes;
  send_write(100 * kGrantBytes);
  const std::string next_bytes = send_write(kGrantBytes);
  answer_calls();
  ASSERT_EQ(statuses_.size(), 2);
  EXPECT_EQ(statuses_[0].code(), ErrorCode::kTimeout);
  EXPECT_TRUE(statuses_[1].is_ok());
  EXPECT_LT(received_bytes_.size(), 10 * kGrantBytes);
  EXPECT_TRUE(received_bytes_.ends_with(next_bytes));
  EXPECT_TRUE(grants_.empty());
}

}  // namespace
}  // namespace epochstore
