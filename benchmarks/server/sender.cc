#include "benchmarks/server/sender.h"

#include <algorithm>
#include <deque>

#include "common/error.h"
#include "protocol/data/batch.h"
#include "protocol/rpc/credit_window.h"
#include "runtime/run_task.h"

namespace epochstore::server_benchmark {
namespace {

constexpr size_t kConcurrentFrameCount = 2;

Channel connect_to_server(Runtime& runtime, const Config& config) {
  return {
      runtime, runtime.get_network().connect(config.servers.at(0).address), config.settings, {}};
}

Completion<Response> start_call(Channel& channel, const wire::Message& request,
                                BufferList payload = {}) {
  Completion<Response> completion;
  channel.call(request, std::move(payload), completion.make_callback());
  return completion;
}

class ConnectionWriter {
 public:
  ConnectionWriter(Runtime& runtime, const Config& config, LinkScheduler& link, size_t record_bytes,
                   uint32_t rank)
      : channel_(connect_to_server(runtime, config)),
        window_(runtime,
                {.call = std::bind_front(start_call, std::ref(channel_)), .outbound_link = link}),
        group_count_(config.group_count),
        record_bytes_(record_bytes),
        batch_bytes_(BatchBuilder::get_max_bytes(
            1, kMaxVarintBytes + BatchBuilder::get_field_bytes({}, record_bytes))),
        frame_batch_count_(std::max<size_t>(kWriteFrameBytes / batch_bytes_, 1)),
        storage_(Buffer::allocate(
            round_up(kConcurrentFrameCount * frame_batch_count_ * batch_bytes_, sizeof(uint64_t)))),
        rank_(rank) {
    for (size_t offset = 0; offset < storage_.size(); offset += sizeof(uint64_t)) {
      write_fixed(storage_.data() + offset, runtime.generate_random());
    }
  }

  Task<Result<uint64_t>> write_records(uint64_t byte_count) {
    while (get_record_bytes() < byte_count) {
      std::vector<Task<Status>> writes;
      writes.reserve(kConcurrentFrameCount);
      for (size_t index = 0; index < kConcurrentFrameCount; ++index) {
        writes.push_back(send_frame(encode_frame(index)));
      }
      CO_RETURN_IF_ERROR(co_await wait_for_success(std::move(writes)));
    }
    co_return get_record_bytes();
  }

 private:
  uint64_t get_record_bytes() const { return uint64_t{batch_count_} * record_bytes_; }

  // A server without memory for a write's pieces answers kTimeout, and a client then repeats it.
  Task<Status> send_frame(BufferList batches) {
    while (true) {
      Completion<Response> write;
      window_.send_write(ContainerId(1), {}, batches, write.make_callback());
      const Status status = check_write(co_await write);
      if (status.code() != ErrorCode::kTimeout) co_return status;
    }
  }

  static Status check_write(const Response& response) {
    RETURN_IF_ERROR(response);
    const auto& refusals = response->message.write_response().refusals();
    return refusals.empty() ? Status() : decode_error(refusals[0].error());
  }

  // The payloads are whatever `storage_` holds, so that a sender costs less than the server.
  BufferList encode_frame(size_t frame_index) {
    BufferList batches;
    for (size_t index = 0; index < frame_batch_count_; ++index, ++batch_count_) {
      BatchBuilder builder(
          storage_.slice((frame_index * frame_batch_count_ + index) * batch_bytes_, batch_bytes_));
      std::string key;
      append_varint(key, batch_count_);
      builder.add_record_with_space({.kind = RecordKind::kPut, .object = {1, 1}, .key = key},
                                    record_bytes_);
      // Like a client, it numbers each group's batches consecutively.
      const BatchHeader header{ContainerId(1),
                               1,
                               GroupId(batch_count_ % group_count_),
                               {.rank = rank_, .sequence = batch_count_ / group_count_}};
      batches.push_back(builder.finish(header).bytes);
    }
    return batches;
  }

  Channel channel_;
  CreditWindow window_;
  const uint32_t group_count_;
  const size_t record_bytes_;
  const size_t batch_bytes_;
  const size_t frame_batch_count_;
  const Buffer storage_;
  const uint32_t rank_;
  uint32_t batch_count_ = 0;
};

Task<Result<uint64_t>> write_on_all_connections(Runtime& runtime, const Config& config,
                                                const SenderOptions& options) {
  // A host has one for all its connections.
  LinkScheduler link(runtime, CreditWindow::kOutboundOptions);
  std::deque<ConnectionWriter> writers;
  std::vector<Task<Result<uint64_t>>> tasks;
  for (uint32_t index = 0; index < options.connection_count; ++index) {
    writers.emplace_back(runtime, config, link, options.record_bytes, options.first_rank + index);
    tasks.push_back(writers.back().write_records(options.connection_bytes));
  }
  const std::vector<Result<uint64_t>> results = co_await wait_for_all(std::move(tasks));
  co_await runtime.sleep_for({});  // Leaves the callback of a window, which `writers` own.
  uint64_t total_bytes = 0;
  for (const Result<uint64_t>& byte_count : results) {
    CO_RETURN_IF_ERROR(byte_count);
    total_bytes += *byte_count;
  }
  co_return total_bytes;
}

}  // namespace

Task<Status> wait_until_ready(Runtime& runtime, const Config& config) {
  Channel channel = connect_to_server(runtime, config);
  wire::Message request;
  request.mutable_get_node_status();
  const Time deadline = runtime.get_time() + std::chrono::minutes(1);
  while (true) {
    const Response response = co_await start_call(channel, request);
    CO_RETURN_IF_ERROR(response);
    const wire::NodeStatus& status = response->message.node_status();
    if (status.is_ready()) co_return Status();
    if (runtime.get_time() > deadline) {
      co_return make_error(ErrorCode::kTimeout, "server 0 is not ready: {}", status.detail());
    }
    co_await runtime.sleep_for(config.settings.heartbeat_interval);
  }
}

Result<uint64_t> run_sender(const Config& config, const SenderOptions& options) {
  const auto runtime = SystemRuntime::create(
      {.credentials = config.credentials, .log_name = "sender", .max_transfer_thread_count = 0});
  RETURN_IF_ERROR(runtime);
  return run_task(**runtime, write_on_all_connections(**runtime, config, options));
}

}  // namespace epochstore::server_benchmark
