#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "cli/cluster_report.h"
#include "cli/exposition.h"
#include "cli/npy.h"
#include "cli/output.h"
#include "cli/slabs.h"
#include "cluster/problems.h"
#include "protocol/problem.h"
#include "protocol/process_liveness.h"

namespace epochstore::cli {
namespace {

using ::testing::HasSubstr;

TEST(OutputTest, EscapedTextHasNoControlCharacterAndIsUtf8) {
  EXPECT_EQ(escape_text("température 1"), "température 1");
  EXPECT_EQ(escape_text("a\x1b[2J\n"), R"("a\x1b[2J\n")");
  EXPECT_EQ(escape_message("name \"a\\n\"\t"), R"(name "a\n"\t)");
  EXPECT_TRUE(rc::check([](const std::string& text) {
    for (const std::string& escaped : {escape_text(text), escape_message(text)}) {
      RC_ASSERT(
          std::ranges::none_of(escaped, [](uint8_t byte) { return byte < 32 || byte == 127; }));
      RC_ASSERT(!Json(escaped).dump().empty());  // Throws on invalid UTF-8.
    }
  }));
}

TEST(OutputTest, JsonPreservesEveryKey) {
  EXPECT_TRUE(rc::check([](const std::string& key) {
    const Json record = Json::parse(format_json({{"key", key}}));
    std::string hex;
    for (const char byte : key) hex += fmt::format("{:02x}", static_cast<uint8_t>(byte));
    const bool has_hex = record.contains("key_hex");
    RC_ASSERT(record[has_hex ? "key_hex" : "key"].get<std::string>() == (has_hex ? hex : key));
  }));
}

TEST(OutputTest, TableFormatsUnits) {
  const Json records = {{{"name", "a"}, {"held_bytes", 1500}, {"age_seconds", 3720.0}},
                        {{"name", "long\n"}}};
  EXPECT_EQ(format_table(records, {"name", "held_bytes", "age_seconds"}),
            "NAME      HELD    AGE\n"
            "a         1.5 kB  1h02m\n"
            "\"long\\n\"  -       -\n");
}

TEST(NpyTest, HeaderRoundTrips) {
  EXPECT_TRUE(rc::check([](bool is_fortran_order) {
    auto header =
        *rc::gen::element(NpyHeader{DataType::kBool, 1}, NpyHeader{DataType::kUint16, 2},
                          NpyHeader{DataType::kInt64, 8}, NpyHeader{DataType::kBytes, 7},
                          NpyHeader{DataType::kFloat16, 2}, NpyHeader{DataType::kComplex128, 16});
    header.shape = *rc::gen::container<Shape>(*rc::gen::inRange<size_t>(0, 33),
                                              rc::gen::arbitrary<uint64_t>());
    header.is_fortran_order = is_fortran_order;
    std::istringstream input(encode_npy_header(header));
    RC_ASSERT(input.str().size() % 64 == 0U);
    RC_ASSERT(*read_npy_header(input) == header);
    std::istringstream truncated(input.str().substr(0, *rc::gen::inRange<size_t>(0, 64)));
    RC_ASSERT(!read_npy_header(truncated).is_ok());
  }));
}

TEST(NpyTest, RefusesBigEndianElements) {
  std::string text = encode_npy_header({DataType::kFloat32, 4, {3}});
  EXPECT_THAT(text, HasSubstr("{'descr': '<f4', 'fortran_order': False, 'shape': (3,), }"));
  text[text.find('<')] = '>';
  std::istringstream input(text);
  EXPECT_THAT(read_npy_header(input).status().message(), HasSubstr("\">f4\" is not supported"));
}

std::vector<Shape> list_elements(const Hyperslab& box) {
  std::vector<Shape> elements{{}};
  for (size_t dimension = 0; dimension < box.start.size(); ++dimension) {
    for (const Shape& prefix : std::exchange(elements, {})) {
      for (uint64_t offset = 0; offset < box.count[dimension]; ++offset) {
        elements.emplace_back(prefix).push_back(box.start[dimension] + offset);
      }
    }
  }
  return elements;
}

TEST(SlabsTest, SlabsConcatenateToTheBox) {
  EXPECT_TRUE(rc::check([] {
    const auto shape = rc::gen::container<Shape>(*rc::gen::inRange<size_t>(0, 5),
                                                 rc::gen::inRange<uint64_t>(0, 7));
    const Hyperslab box{*shape, *shape};
    const uint64_t limit = *rc::gen::inRange<uint64_t>(1, 40);
    std::vector<Shape> elements;
    RC_ASSERT(visit_slabs(box, limit, [&](const Hyperslab& slab, uint64_t element_count) {
                const auto slab_elements = list_elements(slab);
                RC_ASSERT(slab_elements.size() == element_count && element_count <= limit);
                elements.insert(elements.end(), slab_elements.begin(), slab_elements.end());
                return Status();
              }).is_ok());
    RC_ASSERT(elements == list_elements(box));
  }));
}

TEST(ExpositionTest, GroupsFamiliesAndMergesLabels) {
  Exposition exposition;
  exposition.add_sample("read_seconds_bucket{le=\"+Inf\"}", format_label("node", "a"), 2);
  exposition.add_sample("reads_total", {}, 3);
  exposition.add_sample("read_seconds_count", format_label("node", "a\n"), 2);
  EXPECT_EQ(
      exposition.format_text(),
      R"(# HELP epochstore_read_seconds Internal metric of a node; it may change between releases.
# TYPE epochstore_read_seconds histogram
epochstore_read_seconds_bucket{node="a",le="+Inf"} 2
epochstore_read_seconds_count{node="\"a\\n\""} 2
# HELP epochstore_reads_total Internal metric of a node; it may change between releases.
# TYPE epochstore_reads_total counter
epochstore_reads_total 3
)");
}

TEST(ClusterReportTest, NamesTheCoordinatorThatRecoveryWaitsFor) {
  const Status unreachable(ErrorCode::kTimeout, "no answer");
  cluster::ClusterHealth health{
      .cluster_status = unreachable,
      .nodes = {{{cluster::Role::kCoordinator, 0}, "a:1", wire::NodeStatus()},
                {{cluster::Role::kCoordinator, 1}, "b:1", unreachable}}};
  health.problems = cluster::find_problems(health);
  const Json report = describe_cluster({.path = "/nonexistent/cluster.toml"}, health);
  EXPECT_EQ(report["healthy"], false);
  EXPECT_EQ(report["nodes"][0]["state"], "recovering");
  EXPECT_EQ(report["nodes"][1]["state"], "down");
  EXPECT_THAT(format_cluster_report(report, {}), HasSubstr("start coordinator-1, or if its"));
}

TEST(ClusterReportTest, ShowsTheCauseAndRemedyOfReportedProblems) {
  wire::ClusterStatus status;
  (*status.add_problems() = make_problem("no_space", "it is full", "delete"))
      .set_allows_restart(true);
  wire::NodeStatus leader;
  leader.set_is_ready(true);
  leader.set_is_leader(true);
  cluster::ClusterHealth health{status, {{{cluster::Role::kCoordinator, 0}, "a:1", leader}}};
  health.problems = cluster::find_problems(health);
  EXPECT_FALSE(health.is_healthy());
  EXPECT_TRUE(health.is_redundant());

  *health.nodes[0].status->add_problems() = make_problem("disk_failed", "EIO\n", "replace");
  health.problems = cluster::find_problems(health);
  EXPECT_FALSE(health.is_redundant());
  const Json report = describe_cluster({.path = "/nonexistent/cluster.toml"}, health);
  EXPECT_EQ(report["problem_details"][1]["kind"], "disk_failed");
  EXPECT_EQ(report["nodes"][0]["state"], "disk_failed");
  EXPECT_THAT(format_cluster_report(report, {}),
              HasSubstr("problem  it is full\nremedy   delete\n"
                        "problem  coordinator-0: EIO\\n\nremedy   replace\n"));
}

TEST(ClusterReportTest, OutstandingCopyFailsTheCheckButIsNoProblem) {
  wire::NodeStatus leader;
  leader.set_is_ready(true);
  leader.set_is_leader(true);
  wire::ClusterStatus deferred;
  deferred.set_replicating_group_count(2);
  wire::ClusterStatus skipped;
  skipped.set_degraded_group_count(2);
  skipped.set_catching_up_group_count(2);
  for (const wire::ClusterStatus& status : {deferred, skipped}) {
    cluster::ClusterHealth health{status, {{{cluster::Role::kCoordinator, 0}, "a:1", leader}}};
    health.problems = cluster::find_problems(health);
    EXPECT_TRUE(health.is_healthy());
    EXPECT_FALSE(health.has_all_copies());
    EXPECT_EQ(health.is_redundant(), status.degraded_group_count() == 0);
    const Json report = describe_cluster({.path = "/nonexistent/cluster.toml"}, health);
    EXPECT_EQ(report["degraded_group_count"], 0);
    EXPECT_EQ(report["replicating_group_count"], 2);
  }
}

TEST(ClusterReportTest, DrainWithoutATargetDomainIsAProblem) {
  wire::ClusterStatus status;
  status.set_moving_group_count(1);
  *status.add_layouts()->mutable_layout() = encode_layout({0, 1});
  for (const char* domain : {"a", "b", "lost"}) {
    wire::ClusterStatus::Server& server = *status.add_servers();
    server.mutable_entry()->set_failure_domain(domain);
    server.set_is_up(status.servers_size() < 3);
  }
  const auto has_problem = [&] {
    return std::ranges::count(cluster::find_problems({status}), "too_few_failure_domains",
                              &wire::Problem::kind) != 0;
  };
  EXPECT_TRUE(has_problem());
  status.mutable_servers(2)->set_is_up(true);
  EXPECT_FALSE(has_problem());
}

TEST(ClusterReportTest, CountsFailureDomainsWithoutLetterCase) {
  wire::ClusterStatus status;
  for (const char* domain : {"rack1", "Rack1", "rack2"}) {
    status.add_servers()->mutable_entry()->set_failure_domain(domain);
  }
  EXPECT_EQ(cluster::find_problems({status}).back().kind(), "too_few_failure_domains");
}

TEST(ClusterReportTest, EstimatesTheRemainingRebuildTime) {
  wire::ClusterStatus status;
  EXPECT_EQ(format_rebuild_progress(status), "idle");
  status.set_moving_group_count(12);
  status.set_rebuild_remaining_bytes(90'000'000'000);
  status.set_rebuild_bytes_per_second(1e9);
  EXPECT_EQ(format_rebuild_progress(status),
            "12 groups moving, 90.0 GB remaining at 1.0 GB/s, about 1m30s");
}

wire::ProcessIdentity read_identity(pid_t pid) {
  wire::ProcessIdentity identity;
  identity.set_pid(static_cast<uint32_t>(pid));
  std::ifstream("/proc/sys/kernel/hostname") >> *identity.mutable_host();
  std::ifstream("/proc/sys/kernel/random/boot_id") >> *identity.mutable_boot_id();
  struct stat file_status{};
  ::stat("/proc/self/ns/pid", &file_status);
  identity.set_pid_namespace(file_status.st_ino);
  std::ifstream stat_file(fmt::format("/proc/{}/stat", pid));
  std::string field;
  for (int index = 0; index < 22; ++index) stat_file >> field;
  identity.set_start_time_ticks(std::stoull(field));
  return identity;
}

TEST(ProcessLivenessTest, OnlyAnExitedProcessOfThisHostIsDead) {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::raise(SIGSTOP));
  ::waitpid(child, nullptr, WUNTRACED);
  const wire::ProcessIdentity identity = read_identity(child);
  EXPECT_FALSE(is_proven_dead(identity));

  auto earlier_owner_of_pid = identity;
  earlier_owner_of_pid.set_start_time_ticks(identity.start_time_ticks() - 1);
  EXPECT_TRUE(is_proven_dead(earlier_owner_of_pid));

  ::kill(child, SIGKILL);
  siginfo_t information{};
  ::waitid(P_PID, static_cast<id_t>(child), &information, WEXITED | WNOWAIT);
  EXPECT_TRUE(is_proven_dead(identity));
  ::waitpid(child, nullptr, 0);
  EXPECT_TRUE(is_proven_dead(identity));

  auto other_host = identity;
  other_host.set_boot_id("another boot");
  EXPECT_FALSE(is_proven_dead(other_host));
  auto cloned_host = identity;
  cloned_host.set_host(identity.host() + "-clone");
  EXPECT_FALSE(is_proven_dead(cloned_host));
  auto other_namespace = identity;
  other_namespace.set_pid_namespace(identity.pid_namespace() + 1);
  EXPECT_FALSE(is_proven_dead(other_namespace));
}

}  // namespace
}  // namespace epochstore::cli
