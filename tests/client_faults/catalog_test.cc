// The catalog traffic of jobs with one rank per client, and the validity of cached entries.
#include <list>
#include <random>

#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

constexpr uint32_t kFieldCount = 100;

ArraySpec make_spec(uint64_t length) { return {DataType::kUint8, {length}}; }

class CatalogTest : public ClientFaultsTest {
 protected:
  using Job = std::vector<ContainerClient>;

  void SetUp() override { start_cluster(4); }

  Job start_job(uint32_t rank_count) {
    Job job;
    while (job.size() < rank_count) {
      job.push_back(
          *run(cores_.emplace_back(client_node_, cluster_, CoreOptions()).open_container("test")));
    }
    return job;
  }

  // The last rank declares its last field with `last_length`.
  Status declare_fields(const Job& job, EpochNumber epoch, uint64_t last_length = 8) {
    std::vector<std::unique_ptr<RankWriter>> writers;
    const auto writer_count = static_cast<uint32_t>(job.size());
    for (uint32_t rank = 0; rank < writer_count; ++rank) {
      EpochOptions options{"run"};
      options.rank = rank;
      options.writer_count = writer_count;
      writers.push_back(*run(job[rank].open_epoch(epoch, options)));
      for (uint32_t field = 0; field < kFieldCount; ++field) {
        const bool is_last = rank + 1 == writer_count && field + 1 == kFieldCount;
        RETURN_IF_ERROR(run(writers.back()->require_array(std::to_string(field),
                                                          make_spec(is_last ? last_length : 8))));
      }
    }
    for (const auto& writer : writers) writer->finish();
    Status status;
    for (const auto& writer : writers) status = run(writer->commit()).status();
    return status;
  }

  double count_catalog_reads() {
    return get_counter("client_read_requests_total") + get_counter("client_catalog_listings_total");
  }

  std::list<ClientCore> cores_;
};

TEST_F(CatalogTest, UnchangedDeclarationsReadNothingAndFewRanksSendThem) {
  constexpr uint32_t kRankCount = 64;
  const Job job = start_job(kRankCount);
  for (EpochNumber epoch = 1; epoch <= 3; ++epoch) ASSERT_TRUE(declare_fields(job, epoch).is_ok());
  EXPECT_EQ(count_catalog_reads(), 0);
  EXPECT_GT(get_counter("client_omitted_declarations_total"), 3 * kFieldCount * (kRankCount - 10));
  const auto snapshot = *run(container_->acquire_snapshot({}));
  EXPECT_EQ(run(snapshot->list_objects({}))->entries.size(), kFieldCount);
}

TEST_F(CatalogTest, OneDifferentDeclarationAmongManyRanksAbortsTheEpoch) {
  EXPECT_THAT(declare_fields(start_job(20), 1, /*last_length=*/9).message(),
              testing::HasSubstr("declared object \"99\""));
}

TEST_F(CatalogTest, NewProcessListsTheCatalogOnce) {
  ASSERT_TRUE(declare_fields(start_job(1), 1).is_ok());
  ASSERT_TRUE(declare_fields(start_job(20), 2).is_ok());
  EXPECT_EQ(get_counter("client_read_requests_total"), 0);
  EXPECT_EQ(get_counter("client_catalog_listings_total"), 20);
}

TEST_F(CatalogTest, LargeCatalogIsListedInPages) {
  constexpr uint64_t kObjectCount = 20'000;
  const auto make_name = [](uint64_t index) { return std::to_string(2 * index); };
  const auto writer = *run(start_job(1).front().open_epoch(1, {"run"}));
  for (uint64_t index = 0; index < kObjectCount; ++index) {
    ASSERT_TRUE(run(writer->require_array(make_name(index), make_spec(index + 1))).is_ok());
  }
  ASSERT_TRUE(run(writer->commit()).is_ok());

  const auto snapshot = *run(container_->acquire_snapshot({}));
  for (uint64_t index = 0; index < kObjectCount; ++index) {
    ASSERT_EQ(run(snapshot->open_array(make_name(index)))->array.value().shape, Shape{index + 1});
    ASSERT_EQ(run(snapshot->open_array(std::to_string(2 * index + 1))).status().code(),
              ErrorCode::kNotFound);
  }
  EXPECT_EQ(get_counter("client_catalog_listings_total"), 3);
  EXPECT_LT(count_catalog_reads(), 150);
}

TEST_F(CatalogTest, CacheSurvivesOtherClientsCommitsThatChangeNoObject) {
  const std::array jobs{start_job(1), start_job(1)};
  ASSERT_TRUE(declare_fields(jobs[1], 1).is_ok());
  ASSERT_TRUE(declare_fields(jobs[0], 2).is_ok());
  const double read_count = count_catalog_reads();
  for (EpochNumber epoch = 3; epoch <= 6; ++epoch) {
    ASSERT_TRUE(declare_fields(jobs[epoch % 2], epoch).is_ok());
  }
  EXPECT_EQ(count_catalog_reads(), read_count);
}

TEST_F(CatalogTest, RestartOpensAllArraysInFourRoundTripsAndDeclaresThemInNone) {
  ASSERT_TRUE(declare_fields(start_job(1), 1).is_ok());
  const auto snapshot = *run(container_->acquire_snapshot({}));
  for (uint32_t field = 0; field < kFieldCount; ++field) {
    EXPECT_EQ(run(snapshot->open_array(std::to_string(field)))->array.value().shape, Shape{8});
  }
  EXPECT_EQ(run(snapshot->open_array("absent")).status().code(), ErrorCode::kNotFound);
  ASSERT_TRUE(declare_fields({container_.value()}, 2).is_ok());
  EXPECT_EQ(count_catalog_reads(), 4);
}

TEST_F(CatalogTest, ClientsSeeEachOthersRandomChanges) {
  const Job clients = start_job(3);
  std::map<std::string, uint64_t> lengths;
  std::mt19937 random(1);
  for (EpochNumber epoch = 1; epoch <= 400; ++epoch) {
    const auto writer = *run(clients[random() % 3].open_epoch(epoch, {"run"}));
    for (size_t step = random() % 7; step != 0; --step) {
      const std::string name = std::to_string(random() % 8);
      const auto array = run(writer->open_array(name));
      ASSERT_EQ(array.is_ok(), lengths.contains(name)) << "epoch " << epoch;
      if (array.is_ok()) ASSERT_EQ((*array)->array.value().shape, Shape{lengths[name]});
      if (random() % 8 != 0) continue;
      if (!array.is_ok()) {
        ASSERT_TRUE(run(writer->require_array(name, make_spec(lengths[name] = epoch))).is_ok());
      } else if (random() % 2 == 0) {
        ASSERT_TRUE(run(writer->resize(**array, {lengths[name] = epoch})).is_ok());
      } else {
        ASSERT_TRUE(run(writer->delete_object(name)).is_ok());
        lengths.erase(name);
      }
    }
    ASSERT_EQ(run(writer->commit()).status().to_string(), "ok");
  }
}

}  // namespace
}  // namespace epochstore::client
