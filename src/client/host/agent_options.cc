#include "client/host/agent_options.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <charconv>

#include "common/error.h"
#include "common/version.h"
#include "config/key_file.h"
#include "protocol/data/catalog.h"
#include "runtime/network/protection.h"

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

// The fields have the job, because a scheduler kills an agent with the job step that started it.
// They have the path of the secret, because the agent reads that file again after a key rotation,
// and must not pass the new secret's access to a client whose own file has only the retired one.
std::string format_identity_fields(const Config& config, const AgentOptions& options,
                                   std::chrono::milliseconds unreachable_timeout) {
  const std::filesystem::path secret_path =
      config.key_file.empty() ? config.path : config.key_file.lexically_normal();
  std::string fields =
      fmt::format("{} {} {} {} {} {} {:?} ", get_build_version(), get_formats().fingerprint,
                  ::geteuid(), options.job.job_key, config.credentials.cluster_id,
                  unreachable_timeout.count(), secret_path.native());
  fields += fmt::format("{} {} ", config.credentials.is_network_trusted, is_loopback_encrypted());
  append_principal(fields, config.credentials.principal);
  return fields;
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

AgentIdentity compute_agent_identity(const Config& config, const AgentOptions& options,
                                     std::chrono::milliseconds unreachable_timeout) {
  // The addresses reach the name only through the token, since a later agent of the same client
  // may find those of a replaced coordinator in the file.
  const Secret token = compute_mac(
      config.credentials.secret,
      fmt::format("agent token {} {}", config.get_cluster_definition().coordinator_addresses,
                  format_identity_fields(config, options, unreachable_timeout)));
  return {compute_agent_name(config, options, unreachable_timeout, token), encode_hex(token)};
}

std::string compute_agent_name(const Config& config, const AgentOptions& options,
                               std::chrono::milliseconds unreachable_timeout, const Secret& token) {
  const Secret name = compute_mac(
      token, "agent name " + format_identity_fields(config, options, unreachable_timeout));
  return "epochstore-" + encode_hex(std::span(name).first(16));
}

}  // namespace epochstore::client
