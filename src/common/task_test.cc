#include "common/task.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace epochstore {
namespace {

using ::testing::ElementsAre;

// `token` shows through its reference count whether the coroutine frame exists.
Task<int> await_value(Completion<int> completion, std::shared_ptr<int> token = {}) {
  const int value = co_await completion;
  if (token) ++*token;
  co_return value;
}

Task<int> return_value(int value) { co_return value; }

Task<int> sum_ones(int count) {
  int sum = 0;
  for (int index = 0; index < count; ++index) sum += co_await return_value(1);
  co_return sum;
}

Task<> count_notifications(Notifier& notifier, int& count) {
  while (true) {
    co_await notifier.wait();
    ++count;
  }
}

TEST(TaskTest, DeliversTheFirstValueWhetherItPrecedesOrFollowsTheAwait) {
  TaskScope scope;
  std::vector<int> results;
  for (const bool is_early : {true, false}) {
    Completion<int> completion;
    const auto callback = completion.make_callback();
    if (is_early) callback(1);
    scope.spawn(await_value(std::move(completion)), [&](int value) { results.push_back(value); });
    EXPECT_EQ(scope.get_task_count(), is_early ? 0 : 1);
    callback(2);
    callback(3);
  }
  EXPECT_THAT(results, ElementsAre(1, 2));
  EXPECT_EQ(scope.get_task_count(), 0);
}

TEST(TaskTest, CancelsNestedTasksWithTheirScope) {
  const auto token = std::make_shared<int>(0);
  Completion<int> completion;
  const auto callback = completion.make_callback();
  {
    std::vector<Task<int>> tasks;
    tasks.push_back(await_value(std::move(completion), token));
    TaskScope scope;
    scope.spawn(wait_for_all(std::move(tasks)), [](const std::vector<int>&) { ADD_FAILURE(); });
    EXPECT_EQ(token.use_count(), 2);
  }
  EXPECT_EQ(token.use_count(), 1);
  callback(1);
  EXPECT_EQ(*token, 0);
}

TEST(TaskTest, DoesNotGrowTheStackWithSynchronousAwaits) {
  int sum = 0;
  TaskScope().spawn(sum_ones(1'000'000), [&](int value) { sum = value; });
  EXPECT_EQ(sum, 1'000'000);
}

TEST(TaskTest, WaitsForAllAndKeepsTheirOrder) {
  std::vector<Task<int>> tasks;
  std::vector<Callback<int>> callbacks;
  for (int index = 0; index < 2; ++index) {
    Completion<int> completion;
    callbacks.emplace_back(completion.make_callback());
    tasks.push_back(await_value(std::move(completion)));
  }
  tasks.push_back(return_value(3));
  std::vector<int> results;
  TaskScope scope;
  scope.spawn(wait_for_all(std::move(tasks)), [&](auto values) { results = std::move(values); });
  callbacks[1](2);
  EXPECT_TRUE(results.empty());
  callbacks[0](1);
  EXPECT_THAT(results, ElementsAre(1, 2, 3));

  scope.spawn(wait_for_all<int>({}), [&](auto values) { results = std::move(values); });
  EXPECT_TRUE(results.empty());
}

TEST(TaskTest, NotifiesEachCurrentWaiterOnce) {
  Notifier notifier;
  int count = 0;
  {
    TaskScope scope;
    scope.spawn(count_notifications(notifier, count));
    scope.spawn(count_notifications(notifier, count));
    notifier.notify_all();
    EXPECT_EQ(count, 2);
  }
  notifier.notify_all();
  EXPECT_EQ(count, 2);
}

}  // namespace
}  // namespace epochstore
