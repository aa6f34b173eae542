#include "client/host/job_environment.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

namespace epochstore::client {
namespace {

using Variables = std::map<std::string, std::string>;

JobEnvironment parse_job(const Variables& variables, std::string_view cgroups = "0::/\n") {
  const auto read_variable = [&](const char* name) {
    const auto found = variables.find(name);
    return found != variables.end() ? std::string_view(found->second) : std::string_view();
  };
  return parse_job_environment(read_variable, cgroups);
}

TEST(JobEnvironmentTest, CgroupsIdentifyTheStepAndNotTheTask) {
  for (const char* layout :
       {"0::/system.slice/slurmstepd.scope/job_{0}/step_{1}/user/task_{2}\n",
        "9:memory:/slurm/uid_7/job_{0}/step_{1}/task_{2}\n4:freezer:/slurm/uid_7/job_{0}/step_{1}\n"
        "1:name=systemd:/system.slice/slurmd.service\n"}) {
    const auto get_key = [&](int job, int step, int task) {
      return parse_job({}, fmt::format(fmt::runtime(layout), job, step, task)).job_key;
    };
    EXPECT_EQ(get_key(41, 0, 0), get_key(41, 0, 17));
    EXPECT_NE(get_key(41, 1, 0), get_key(41, 10, 0));
    EXPECT_NE(get_key(41, 0, 0), get_key(42, 0, 0));
  }
}

TEST(JobEnvironmentTest, VariablesIdentifyAJobWhoseRanksHaveTheirOwnContainers) {
  const Variables step{{"SLURM_JOB_ID", "41"}, {"SLURM_STEP_ID", "0"}};
  EXPECT_EQ(parse_job(step, "0::/libpod-a.scope\n").job_key,
            parse_job(step, "0::/libpod-b.scope\n").job_key);
  EXPECT_NE(parse_job(step).job_key,
            parse_job({{"SLURM_JOB_ID", "41"}, {"SLURM_STEP_ID", "1"}}).job_key);
  EXPECT_NE(parse_job({{"PBS_JOBID", "1.head"}}).job_key,
            parse_job({{"PBS_JOBID", "2.head"}}).job_key);
}

TEST(JobEnvironmentTest, WithoutASchedulerEachCgroupIsAJob) {
  EXPECT_NE(parse_job({}, "0::/a.service\n").job_key, parse_job({}, "0::/b.service\n").job_key);
}

TEST(JobEnvironmentTest, CountsTheRanksOfThisHost) {
  const auto count_tasks = [](const char* task_counts, const char* node) {
    return parse_job({{"SLURM_STEP_TASKS_PER_NODE", task_counts}, {"SLURM_NODEID", node}})
        .local_rank_count;
  };
  EXPECT_EQ(count_tasks("32(x3),16,8(x2)", "2"), 32);
  EXPECT_EQ(count_tasks("32(x3),16,8(x2)", "3"), 16);
  EXPECT_EQ(count_tasks("32(x3),16,8(x2)", "5"), 8);
  EXPECT_EQ(count_tasks("32(x3),16,8(x2)", "6"), 0);
  EXPECT_EQ(count_tasks("many(x", ""), 0);
  EXPECT_EQ(parse_job({{"OMPI_COMM_WORLD_LOCAL_SIZE", "64"}, {"SLURM_STEP_TASKS_PER_NODE", "1"}})
                .local_rank_count,
            64);
}

}  // namespace
}  // namespace epochstore::client
