#include <CLI/CLI.hpp>

#include "benchmarks/checkpoint/driver.h"
#include "benchmarks/checkpoint/rados/rank_objects.h"
#include "benchmarks/checkpoint/supervisor.h"

namespace epochstore::bench {
namespace {

int run_main(int argument_count, char** arguments) {
  CLI::App application("The checkpoint benchmark on Ceph RADOS", "epochstore-bench-rados");
  CheckpointOptions options{.workload = {.has_rank_order = false},
                            .chunk_bytes = uint64_t{1} << 20};
  add_workload_options(application, options);
  application.get_option("--config")->required();
  std::filesystem::path pid_directory;
  application.add_option("--pid-directory", pid_directory, "Holds osd.<id>.pid")->required();
  bool has_rank_objects = false;
  application.add_flag("--rank-objects", has_rank_objects,
                       "Write one new object per rank and epoch, instead of shared arrays");
  std::string blosc_codec;
  application.add_option("--blosc", blosc_codec, "Compress each field with Blosc and this codec")
      ->check(CLI::IsMember({"lz4", "zstd"}))
      ->needs("--rank-objects");
  CLI11_PARSE(application, argument_count, arguments);
  options.holding_reader_count = 0;  // RADOS has no pins.
  if (const Status status = complete_options(options); !status.is_ok()) return print_error(status);
  if (has_rank_objects && options.workload.pattern != "tiles") {
    return print_error({ErrorCode::kInvalidArgument, "--rank-objects requires --pattern tiles"});
  }
  const Backend backend{
      .name = "ceph",
      .has_pins = false,
      .deploy =
          [&] { return Result(create_rados_deployment(options, pid_directory, has_rank_objects)); },
      .connect =
          [&](const std::string& name) {
            return has_rank_objects ? connect_rank_object_session(options, name, blosc_codec)
                                    : connect_rados_session(options, name);
          }};
  return supervise_child([&] { return run_checkpoint_benchmark(options, backend); });
}

}  // namespace
}  // namespace epochstore::bench

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for an invalid option definition.
int main(int argument_count, char** arguments) {
  return epochstore::bench::run_main(argument_count, arguments);
}
