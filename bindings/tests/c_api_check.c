// Exercises the C API against the cluster of EPOCHSTORE_CONFIG. The argument is a new container's
// name.

#include <epochstore/epochstore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(condition) check_condition(condition, #condition, __LINE__)
#define CHECK_OK(call) CHECK((call) == EPOCHSTORE_OK)

static void check_condition(bool condition, const char* text, int line) {
  if (condition) return;
  fprintf(stderr, "line %d: %s is false; last error: %s\n", line, text,
          epochstore_get_error_message());
  exit(1);
}

static bool append_name(void* context, const char* name, size_t name_bytes) {
  strncat(context, name, name_bytes);
  return true;
}

static bool count_up_to_1500(void* context, const char* name, size_t name_bytes) {
  CHECK(strlen(name) == name_bytes);
  return ++*(int*)context < 1500;
}

static epochstore_epoch* open_epoch(const epochstore_container* container, uint64_t number) {
  const epochstore_epoch_options options = {.run_id = "run", .writer_count = 1};
  epochstore_epoch* epoch = NULL;
  CHECK_OK(epochstore_open_epoch(container, number, &options, &epoch));
  return epoch;
}

static void write_array(epochstore_epoch* epoch) {
  const uint64_t shape[] = {2, 3};
  const int32_t fill_value = -1;
  const char* const names[] = {"y", "x"};
  epochstore_array_spec spec = {EPOCHSTORE_INT32, 0, 2, shape, NULL, &fill_value, names};
  epochstore_array_writer* array = NULL;
  CHECK_OK(epochstore_require_array(epoch, "array", &spec, &array));
  CHECK_OK(epochstore_require_array_with_compression(epoch, "array", &spec, true, &array));
  epochstore_array_writer* uncompressed = NULL;
  CHECK(epochstore_require_array_with_compression(epoch, "array", &spec, false, &uncompressed) ==
        EPOCHSTORE_CONFLICT);
  const int32_t transposed[3][2] = {{1, 4}, {2, 5}, {3, 6}};
  const int64_t strides[] = {4, 8};
  CHECK_OK(epochstore_write_array(array, NULL, transposed, sizeof(transposed), strides));
  const uint64_t index = 1;
  const epochstore_selection element = {.index_count = 1, .indexes = &index};
  CHECK_OK(epochstore_punch_array(array, &element));
  const epochstore_selection empty_list = {0};
  CHECK_OK(epochstore_write_array(array, &empty_list, NULL, 0, NULL));

  CHECK(epochstore_write_array(array, NULL, transposed, 4, NULL) == EPOCHSTORE_INVALID_ARGUMENT);
  CHECK(epochstore_write_array(array, NULL, NULL, 24, NULL) == EPOCHSTORE_INVALID_ARGUMENT);
  CHECK(strcmp(epochstore_get_error_message(), "data is NULL") == 0);
  spec.data_type = 256 + EPOCHSTORE_INT32;
  CHECK(epochstore_require_array(epoch, "other", &spec, &array) == EPOCHSTORE_INVALID_ARGUMENT);
}

static void write_epochs(const epochstore_container* container) {
  epochstore_epoch* epoch = open_epoch(container, 1);
  write_array(epoch);
  epochstore_key_value_writer* table = NULL;
  CHECK_OK(epochstore_require_key_value(epoch, "table", &table));
  for (int i = 0; i < 2000; ++i) {
    char key[16];
    CHECK_OK(epochstore_put_value(table, key, snprintf(key, sizeof(key), "%d", i), "a\0b", 3));
  }
  CHECK_OK(epochstore_delete_key(table, "1999", 4));
  CHECK_OK(epochstore_set_attribute(epoch, "array", "units", EPOCHSTORE_TEXT, true, "m", 1));
  CHECK_OK(epochstore_set_attribute(epoch, "", "title", EPOCHSTORE_TEXT, true, "t", 1));
  CHECK_OK(epochstore_require_key_value(epoch, "deleted", &table));
  bool is_ready = false;
  CHECK(epochstore_poll_commit(epoch, &is_ready) == EPOCHSTORE_INVALID_ARGUMENT);
  CHECK_OK(epochstore_commit_async(epoch));
  while (!is_ready) CHECK_OK(epochstore_poll_commit(epoch, &is_ready));
  epochstore_commit_result result = {0};
  CHECK_OK(epochstore_commit(epoch, &result));
  CHECK(result.epoch == 1 && result.min_copy_count >= 2);
  epochstore_close_epoch(epoch);

  epoch = open_epoch(container, 2);
  CHECK_OK(epochstore_delete_object(epoch, "table"));
  CHECK_OK(epochstore_abort(epoch, NULL));
  CHECK(epochstore_commit(epoch, NULL) == EPOCHSTORE_EPOCH_ABORTED);
  epochstore_close_epoch(epoch);

  epoch = open_epoch(container, 3);
  epochstore_array_writer* array = NULL;
  CHECK_OK(epochstore_open_array_writer(epoch, "array", &array));
  const uint64_t shape[] = {3, 3};
  CHECK_OK(epochstore_resize_array(array, 2, shape));
  epochstore_array_spec spec;
  CHECK_OK(epochstore_get_writer_spec(array, &spec));
  CHECK(spec.shape[0] == 3 && strcmp(spec.dimension_names[0], "y") == 0);
  CHECK_OK(epochstore_delete_object(epoch, "deleted"));
  CHECK_OK(epochstore_delete_attribute(epoch, "", "title"));
  CHECK_OK(epochstore_commit_async(epoch));
  epochstore_close_epoch(epoch);
}

static void read_objects(epochstore_snapshot* snapshot) {
  char names[64] = "";
  CHECK_OK(epochstore_list_objects(snapshot, NULL, append_name, names));
  CHECK(strcmp(names, "arraytable") == 0);

  const epochstore_array_reader* array = NULL;
  CHECK_OK(epochstore_open_array(snapshot, "array", &array));
  epochstore_array_spec spec;
  CHECK_OK(epochstore_get_reader_spec(array, &spec));
  CHECK(spec.data_type == EPOCHSTORE_INT32 && *(const int32_t*)spec.fill_value == -1);
  CHECK(spec.dimension_count == 2 && strcmp(spec.dimension_names[1], "x") == 0);
  int32_t values[9];
  const int32_t expected[] = {1, -1, 3, 4, 5, 6, -1, -1, -1};
  CHECK_OK(epochstore_read_array(array, NULL, values, sizeof(values), NULL));
  CHECK(memcmp(values, expected, sizeof(values)) == 0);

  epochstore_buffer buffer;
  epochstore_data_type data_type = -1;
  CHECK_OK(epochstore_get_attribute(snapshot, "array", "units", &data_type, &buffer));
  CHECK(data_type == EPOCHSTORE_TEXT && strcmp(buffer.data, "m") == 0);
  epochstore_free(buffer.data);
  CHECK(epochstore_get_attribute(snapshot, "", "title", &data_type, &buffer) ==
        EPOCHSTORE_NOT_FOUND);

  const epochstore_key_value_reader* table = NULL;
  CHECK_OK(epochstore_open_key_value(snapshot, "table", &table));
  CHECK_OK(epochstore_get_value(table, "7", 1, &buffer));
  CHECK(buffer.byte_count == 3 && memcmp(buffer.data, "a\0b", 4) == 0);
  epochstore_free(buffer.data);
  CHECK(epochstore_get_value(table, "1999", 4, &buffer) == EPOCHSTORE_NOT_FOUND);
  int key_count = 0;
  CHECK_OK(epochstore_list_keys(table, NULL, 0, count_up_to_1500, &key_count));
  CHECK(key_count == 1500);

  CHECK_OK(epochstore_renew_snapshot(snapshot, 60000));
  CHECK_OK(epochstore_release_snapshot(snapshot));
  CHECK(epochstore_renew_snapshot(snapshot, 0) == EPOCHSTORE_SNAPSHOT_RELEASED);
  CHECK(epochstore_get_value(table, "7", 1, &buffer) == EPOCHSTORE_SNAPSHOT_RELEASED);
}

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 2);
  epochstore_client* client = NULL;
  CHECK_OK(epochstore_connect(NULL, NULL, &client));
  epochstore_container* container = NULL;
  CHECK(epochstore_open_container(client, arguments[1], &container) == EPOCHSTORE_NOT_FOUND);
  CHECK(epochstore_open_container(NULL, arguments[1], &container) == EPOCHSTORE_INVALID_ARGUMENT);
  epochstore_container_options options = {.code = "8+3"};
  CHECK(epochstore_create_container(client, arguments[1], &options, &container) ==
        EPOCHSTORE_INVALID_ARGUMENT);
  options = (epochstore_container_options){.group_count = 17};  // The cluster has 16.
  CHECK(epochstore_create_container(client, arguments[1], &options, &container) ==
        EPOCHSTORE_INVALID_ARGUMENT);
  options = (epochstore_container_options){.retain_count = 1, .code = "1+2", .group_count = 16};
  CHECK_OK(epochstore_create_container(client, arguments[1], &options, &container));
  epochstore_close_client(client);

  write_epochs(container);
  uint64_t number = 0;
  CHECK(epochstore_wait_for_epoch(container, 4, 0, &number) == EPOCHSTORE_TIMEOUT);
  CHECK_OK(epochstore_wait_for_epoch(container, 3, -1, &number));
  CHECK(number == 3);
  CHECK_OK(epochstore_create_named_snapshot(container, "third", 0));
  const epochstore_snapshot_options by_name = {.name = "third"};
  epochstore_snapshot* snapshot = NULL;
  CHECK_OK(epochstore_acquire_snapshot(container, &by_name, &snapshot));
  CHECK_OK(epochstore_delete_named_snapshot(container, "third"));
  CHECK_OK(epochstore_create_named_snapshot(container, "kept", 0));
  epochstore_close_container(container);
  read_objects(snapshot);
  epochstore_close_snapshot(snapshot);

  CHECK_OK(epochstore_connect(NULL, NULL, &client));
  CHECK(epochstore_delete_container(client, arguments[1]) == EPOCHSTORE_CONFLICT);
  CHECK_OK(epochstore_force_delete_container(client, arguments[1]));
  epochstore_close_client(client);
  return 0;
}
