#include <gtest/gtest.h>

#include "coordinator/state/state_machine.h"
#include "coordinator/test_messages.h"

namespace epochstore::coordinator {
namespace {

using enum ErrorCode;

class LogSpaceTest : public ::testing::Test {
 protected:
  LogSpaceTest() {
    EXPECT_THAT(create_container("old"), is_ok());
    EXPECT_THAT(create_snapshot("name: 'old'"), is_ok());
  }

  Reply apply_request(const wire::Message& request, std::string_view flags) {
    stored::Command command = make_request_command({}, request);
    command.mutable_request()->MergeFrom(parse_text<stored::Request>("{}", flags));
    return state_.apply_command(command, 1000, changes_);
  }
  Reply create_container(std::string_view name, std::string_view flags = "") {
    return apply_request(parse_text("create_container <name: '{}'>", name), flags);
  }
  Reply create_snapshot(std::string_view fields, std::string_view flags = "") {
    return apply_request(parse_text("create_named_snapshot <container: 1 {}>", fields), flags);
  }

  StateMachine state_;
  Changes changes_;
};

TEST_F(LogSpaceTest, RefusesOnlyNewNamesForSpace) {
  for (const char* flags : {"has_full_manifests: true", "refuses_growth: true"}) {
    SCOPED_TRACE(flags);
    EXPECT_THAT(create_container("new", flags), has_code(kNoSpace));
    EXPECT_THAT(create_container("old", flags), has_code(kAlreadyExists));
    EXPECT_THAT(create_snapshot("name: 'new'", flags), has_code(kNoSpace));
    EXPECT_THAT(create_snapshot("name: 'old'", flags), has_code(kAlreadyExists));
  }
}

}  // namespace
}  // namespace epochstore::coordinator
