// Sets the policy of the container that the argument names, and prints what the API reports.
// fortran_retention_check.f90 prints the same.

#include <epochstore/epochstore.h>
#include <inttypes.h>
#include <stdio.h>

static bool print_epoch(void* context, uint64_t epoch, int64_t commit_unix_ms) {
  return fprintf(context, "epoch %" PRIu64 " %" PRId64 "\n", epoch, commit_unix_ms) > 0;
}

static bool print_snapshot(void* context, const char* name, size_t name_bytes, uint64_t epoch) {
  return fprintf(context, "snapshot %.*s %" PRIu64 "\n", (int)name_bytes, name, epoch) > 0;
}

int main(int argument_count, char** arguments) {
  epochstore_client* client = NULL;
  epochstore_container* container = NULL;
  const epochstore_age_rule new_rules[] = {{1500, 60000}, {86400000, 2592000000}};
  epochstore_age_rule rules[EPOCHSTORE_MAX_AGE_RULE_COUNT];
  size_t rule_count = 0;
  uint32_t retain_count = 0;
  uint64_t quota_bytes = 0;
  uint64_t used_bytes = 0;
  const bool has_failed =
      argument_count != 2 || epochstore_connect(NULL, NULL, &client) ||
      epochstore_open_container(client, arguments[1], &container) ||
      epochstore_set_retention(container, 0, NULL, 0) != EPOCHSTORE_INVALID_ARGUMENT ||
      epochstore_set_retention(container, 7, new_rules, 2) ||
      epochstore_get_retention(container, &retain_count, rules, &rule_count) ||
      epochstore_set_quota(container, UINT64_MAX) != EPOCHSTORE_LIMIT_EXCEEDED ||
      epochstore_set_quota(container, 0) || epochstore_set_quota(container, 5000000000) ||
      epochstore_get_quota(container, &quota_bytes, &used_bytes) || used_bytes == 0 ||
      epochstore_list_retained_epochs(container, print_epoch, stdout) ||
      epochstore_list_named_snapshots(container, print_snapshot, stdout);
  printf("quota_bytes %" PRIu64 "\n", quota_bytes);
  printf("retain_count %" PRIu32 "\n", retain_count);
  for (size_t index = 0; index < rule_count; ++index) {
    printf("rule %" PRIu64 " %" PRIu64 "\n", rules[index].interval_ms, rules[index].duration_ms);
  }
  if (has_failed) fprintf(stderr, "%s\n", epochstore_get_error_message());
  epochstore_close_container(container);
  epochstore_close_client(client);
  return has_failed;
}
