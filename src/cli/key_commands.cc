#include "cli/key_commands.h"

#include <fmt/ranges.h>

#include "cli/command.h"
#include "cli/output.h"
#include "cluster/key_survey.h"
#include "common/file.h"
#include "config/key_file.h"

namespace epochstore::cli {
namespace {

using cluster::KeyState;

constexpr size_t kMaxNamedCredentialCount = 20;

struct KeyOptions {
  bool require_agreement = false;
  bool force = false;
};

std::string format_key_id(const Secret& key) { return fmt::format("{:016x}", compute_key_id(key)); }

Result<cluster::AdminClient*> get_operator_client(Session& session) {
  auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  if (!(*admin)->get_config().key_file.empty()) return admin;
  return make_error(ErrorCode::kPermissionDenied,
                    "{} holds a credential: this command needs the cluster key",
                    (*admin)->get_config().path.native());
}

// Fails if another command has changed the file since `config` was loaded.
Status replace_keys(const Config& config, const Credentials& credentials) {
  const auto lock = lock_directory(config.key_file.parent_path());
  RETURN_IF_ERROR(lock);
  Credentials stored;
  RETURN_IF_ERROR(read_key_file(config.key_file, stored));
  if (stored.list_secrets() != config.credentials.list_secrets()) {
    return make_error(ErrorCode::kConflict, "{} has changed while this command ran",
                      config.key_file.native());
  }
  return write_key_file(config.key_file, credentials);
}

// Fails if a node is in one of `refused_states`. Servers that the survey may lack count as down.
Status check_nodes(const Config& config, const cluster::KeySurvey& survey,
                   std::initializer_list<KeyState> refused_states) {
  for (const KeyState state : refused_states) {
    const std::string names = format_nodes_in_state(survey.nodes, state);
    if (names.empty()) continue;
    if (state == KeyState::kDown) {
      return make_error(ErrorCode::kUnavailable, "the keys of {} are unknown: no answer", names);
    }
    return make_error(
        ErrorCode::kUnavailable,
        "{} {} {}: copy the newest {} to every host, with mode 0600 and the nodes' "
        "user as its owner",
        state == KeyState::kLacksNewKey ? "key" : "a second key besides",
        format_key_id(config.credentials.secret),
        (state == KeyState::kLacksNewKey ? "is refused by " : "is accepted by ") + names,
        config.key_file.native());
  }
  return std::ranges::count(refused_states, KeyState::kDown) != 0 ? survey.completeness : Status();
}

// Returns the ids of the valid credentials that were last written with another key than the newest.
Result<std::vector<uint64_t>> list_stale_credentials(Session& session, const Config& config) {
  wire::Message request;
  request.mutable_list_credentials();
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const uint64_t key_id = compute_key_id(config.credentials.secret);
  std::vector<uint64_t> ids;
  for (const auto& credential : response->credential_list().credentials()) {
    if (credential.is_revoked() || credential.is_expired()) continue;
    if (credential.key_id() != key_id) ids.push_back(credential.id());
  }
  return ids;
}

std::string format_credential_ids(std::span<const uint64_t> ids) {
  const size_t count = std::min(ids.size(), kMaxNamedCredentialCount);
  return fmt::format("{}{}", fmt::join(ids.first(count), ", "),
                     count < ids.size() ? fmt::format(" and {} more", ids.size() - count) : "");
}

Status run_rotate(Session& session, const KeyOptions& /*options*/) {
  const auto admin = get_operator_client(session);
  RETURN_IF_ERROR(admin);
  const Config& config = (*admin)->get_config();
  if (config.credentials.previous_secret) {
    return make_error(ErrorCode::kConflict,
                      "{} already has two keys: finish that rotation with `epochstore key retire`",
                      config.key_file.native());
  }
  // If a node has another key, this file is outdated, or the last rotation is unfinished.
  const auto survey = survey_keys(**admin);
  RETURN_IF_ERROR(survey);
  RETURN_IF_ERROR(check_nodes(config, *survey, {KeyState::kLacksNewKey, KeyState::kBothKeys}));
  Credentials credentials = config.credentials;
  credentials.previous_secret = credentials.secret;
  generate_random_bytes(credentials.secret);
  RETURN_IF_ERROR(replace_keys(config, credentials));
  print_result(
      {{"key_file", config.key_file.native()}, {"key_id", format_key_id(credentials.secret)}},
      session.use_json(),
      fmt::format("added key {} to {}: copy that file to every host, renew the "
                  "credentials, and run `epochstore key retire`",
                  format_key_id(credentials.secret), config.key_file.native()));
  return {};
}

Status check_retirement(Session& session, cluster::AdminClient& admin) {
  const auto survey = survey_keys(admin);
  RETURN_IF_ERROR(survey);
  RETURN_IF_ERROR(
      check_nodes(admin.get_config(), *survey, {KeyState::kLacksNewKey, KeyState::kDown}));
  const auto ids = list_stale_credentials(session, admin.get_config());
  RETURN_IF_ERROR(ids);
  if (ids->empty()) return {};
  return make_error(ErrorCode::kConflict,
                    "credentials that need the previous key: {}; run `epochstore credential renew` "
                    "or `revoke` for each",
                    format_credential_ids(*ids));
}

Status run_retire(Session& session, const KeyOptions& options) {
  const auto admin = get_operator_client(session);
  RETURN_IF_ERROR(admin);
  const Config& config = (*admin)->get_config();
  Credentials credentials = config.credentials;
  const std::optional<Secret> retired_key = std::exchange(credentials.previous_secret, {});
  if (!retired_key) {
    return make_error(ErrorCode::kConflict,
                      "{} has only one key: begin with `epochstore key rotate`",
                      config.key_file.native());
  }
  if (const Status status = options.force ? Status() : check_retirement(session, **admin);
      !status.is_ok()) {
    return make_error(status.code(), "{} (--force retires the key anyway)", status.message());
  }
  RETURN_IF_ERROR(replace_keys(config, credentials));
  print_result(
      {{"key_file", config.key_file.native()}, {"retired_key_id", format_key_id(*retired_key)}},
      session.use_json(),
      fmt::format("removed key {} from {}: copy that file to every host, and confirm with "
                  "`epochstore key status --check`",
                  format_key_id(*retired_key), config.key_file.native()));
  return {};
}

Status run_status(Session& session, const KeyOptions& options) {
  const auto admin = get_operator_client(session);
  RETURN_IF_ERROR(admin);
  const Config& config = (*admin)->get_config();
  const auto survey = survey_keys(**admin);
  RETURN_IF_ERROR(survey);
  const auto& previous_key = config.credentials.previous_secret;
  Json report{{"key_id", format_key_id(config.credentials.secret)},
              {"previous_key_id", previous_key ? Json(format_key_id(*previous_key)) : Json()}};
  if (previous_key) {
    const auto ids = list_stale_credentials(session, config);
    report["credentials_to_renew"] = ids.is_ok() ? Json(*ids) : Json();
  }
  Json& records = report["nodes"] = Json::array();
  for (const auto& node : survey->nodes) {
    records.push_back({{"name", get_node_name(node.id)}, {"keys", get_key_state_name(node.state)}});
  }
  print_record(report, session.use_json());
  if (!options.require_agreement) return {};
  RETURN_IF_ERROR(check_nodes(config, *survey, {KeyState::kLacksNewKey, KeyState::kDown}));
  return previous_key ? Status() : check_nodes(config, *survey, {KeyState::kBothKeys});
}

}  // namespace

Status check_new_key_is_distributed(cluster::AdminClient& admin) {
  if (!admin.get_config().credentials.previous_secret) return {};
  const auto survey = survey_keys(admin);
  RETURN_IF_ERROR(survey);
  RETURN_IF_ERROR(check_nodes(admin.get_config(), *survey, {KeyState::kLacksNewKey}));
  return survey->completeness;
}

void add_key_commands(CommandTable& table) {
  CLI::App& group = table.add_group("key", "Replace the cluster key without downtime");
  table.add_directory_option(
      table.add_json_command(group, "rotate", "Add a new key to the key file", run_rotate).parser);

  const auto retire = table.add_json_command(
      group, "retire", "Remove the previous key from the key file", run_retire);
  table.add_directory_option(retire.parser);
  retire.parser.add_flag("--force", retire.options.force,
                         "Even if nodes or credentials still need that key");

  const auto status =
      table.add_json_command(group, "status", "Show which keys each node accepts", run_status);
  table.add_directory_option(status.parser);
  status.parser.add_flag("--check", status.options.require_agreement,
                         "Exit with 4 unless every node has this key file");
}

}  // namespace epochstore::cli
