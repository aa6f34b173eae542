#include "client/read/cyclic_queue.h"

#include <gtest/gtest.h>

#include <string>

namespace epochstore::client {
namespace {

std::string pop_values(CyclicQueue<char>& queue, size_t max_count = SIZE_MAX) {
  std::string values;
  for (; !queue.empty() && values.size() < max_count; queue.pop_front()) values += queue.front();
  return values;
}

TEST(CyclicQueueTest, AKeyThatTheRoundHasReachedWaitsForTheNextRound) {
  CyclicQueue<char> queue;
  queue.push_back(4, 'd');
  queue.push_back(2, 'a');
  queue.push_back(2, 'b');
  EXPECT_EQ(pop_values(queue, 1), "a");
  queue.push_back(2, 'f');
  queue.push_back(1, 'e');
  queue.push_back(3, 'c');
  queue.push_urgent('!');
  EXPECT_EQ(pop_values(queue), "!bcdef");
}

TEST(CyclicQueueTest, AKeyKeepsItsOrderAcrossTurns) {
  CyclicQueue<char> queue;
  queue.push_back(1, 'a');
  queue.push_back(1, 'c');
  queue.push_back(2, 'b');
  EXPECT_EQ(pop_values(queue, 1), "a");
  queue.push_back(1, 'd');
  queue.end_turn(1);
  EXPECT_EQ(pop_values(queue), "bcd");
}

TEST(CyclicQueueTest, AVisitorRemovesValuesFromTheBack) {
  CyclicQueue<char> queue;
  for (const char value : {'a', 'b', 'c', 'd'}) queue.push_back(value, value);
  queue.visit_backwards([](auto& values) {
    const char value = values.back();
    if (value != 'c') values.pop_back();
    return value != 'b';
  });
  EXPECT_EQ(pop_values(queue), "ac");
}

}  // namespace
}  // namespace epochstore::client
