#include "client/agent/agent_options.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <charconv>

#include "common/error.h"
#include "common/version.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {
namespace {

constexpr uint64_t kMinHostBufferBytes = uint64_t{1} << 20;
constexpr uint64_t kMaxHostBufferBytes = uint64_t{1} << 50;
constexpr uint32_t kMaxThreadCount = 256;

// Returns 0 if the variable is not set.
Result<uint64_t> parse_variable(const char* name, uint64_t min_value, uint64_t max_value) {
  const std::string_view text = read_environment_variable(name);
  uint64_t value = 0;
  if (text.empty() || (std::from_chars(text.begin(), text.end(), value).ptr == text.end() &&
                       value >= min_value && value <= max_value)) {
    return value;
  }
  return make_error(ErrorCode::kInvalidArgument, "{} is {}: expected an integer from {} to {}",
                    name, quote_text(text), min_value, max_value);
}

}  // namespace

Result<AgentOptions> read_agent_options() {
  AgentOptions options{.job = read_job_environment()};
  if (const std::string_view mode = read_environment_variable("EPOCHSTORE_AGENT"); mode == "on") {
    options.mode = AgentOptions::Mode::kOn;
  } else if (mode == "off") {
    options.mode = AgentOptions::Mode::kOff;
  } else if (!mode.empty() && mode != "auto") {
    return make_error(ErrorCode::kInvalidArgument,
                      "EPOCHSTORE_AGENT is {}: expected auto, on or off", quote_text(mode));
  }

  const auto thread_count = parse_variable("EPOCHSTORE_AGENT_THREADS", 1, kMaxThreadCount);
  RETURN_IF_ERROR(thread_count);
  options.thread_count = static_cast<uint32_t>(*thread_count);

  const auto byte_count =
      parse_variable("EPOCHSTORE_HOST_BUFFER_BYTES", kMinHostBufferBytes, kMaxHostBufferBytes);
  RETURN_IF_ERROR(byte_count);
  if (*byte_count == 0) return options;
  if (options.mode == AgentOptions::Mode::kOff) {
    return make_error(ErrorCode::kInvalidArgument,
                      "EPOCHSTORE_HOST_BUFFER_BYTES needs the agent, but EPOCHSTORE_AGENT is off");
  }
  options.mode = AgentOptions::Mode::kOn;
  options.host_buffer_bytes = *byte_count;
  return options;
}

// A scheduler kills an agent with the job step that started it.
AgentIdentity compute_agent_identity(const Config& config, const AgentOptions& options,
                                     std::chrono::milliseconds unreachable_timeout) {
  const Credentials& credentials = config.credentials;
  std::string fields = fmt::format(
      "{} {} {} {} {} {} {} ", get_build_version(), get_format_fingerprint(), ::geteuid(),
      options.job.job_key, credentials.cluster_id,
      config.get_cluster_definition().coordinator_addresses, unreachable_timeout.count());
  append_principal(fields, credentials.principal);
  const Secret name = compute_mac(credentials.secret, "agent name " + fields);
  const Secret token = compute_mac(credentials.secret, "agent token " + fields);
  return {fmt::format("epochstore-{:02x}", fmt::join(std::span(name).first(16), "")),
          std::string(token.begin(), token.end())};
}

}  // namespace epochstore::client
