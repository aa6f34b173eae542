#include "protocol/data/catalog.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace epochstore {
namespace {

ArraySpec make_spec(uint64_t length) {
  return {DataType::kInt16, {length}, {4}, std::string(2, '\0'), {}, 2};
}

// A length of 0 leaves the field absent.
std::string encode_value(uint64_t length, uint64_t base_length = 0) {
  wire::CatalogValue value;
  if (length != 0) *value.mutable_spec() = encode_object_spec(make_spec(length));
  if (base_length != 0) *value.mutable_base() = encode_object_spec(make_spec(base_length));
  return value.SerializeAsString();
}

Status check_updates(const std::optional<std::string>& previous,
                     const std::vector<CatalogUpdate>& updates) {
  return check_catalog_updates("salinity", previous, updates);
}

TEST(Catalog, OnlyEachRanksLastDeclarationMustAgree) {
  EXPECT_TRUE(check_updates(encode_value(10), {{{2, 0, 5}, encode_value(20, 10)},
                                               {{2, 0, 1}, encode_value(10)},
                                               {{2, 1, 1}, encode_value(20, 10)}})
                  .is_ok());
  const Status status =
      check_updates({}, {{{2, 0, 1}, encode_value(10)}, {{2, 7, 1}, encode_value(20)}});
  EXPECT_EQ(status.code(), ErrorCode::kConflict);
  EXPECT_THAT(status.message(), testing::HasSubstr("rank 7"));
}

TEST(Catalog, RefusesChangeOfAnObjectThatChangedMeanwhile) {
  EXPECT_FALSE(check_updates(encode_value(30), {{{2, 0, 1}, encode_value(20, 10)}}).is_ok());
  EXPECT_FALSE(check_updates(encode_value(30), {{{2, 0, 1}, encode_value(0, 10)}}).is_ok());
}

TEST(Catalog, DeletionDoesNotConflictWithDeclaration) {
  EXPECT_TRUE(check_updates(encode_value(10),
                            {{{2, 0, 1}, encode_value(10)}, {{2, 1, 1}, encode_value(0, 10)}})
                  .is_ok());
}

TEST(Catalog, ValidatesNames) {
  EXPECT_TRUE(validate_name("name", "température/../x").is_ok());
  EXPECT_FALSE(validate_name("name", "").is_ok());
  EXPECT_FALSE(validate_name("name", "\xff").is_ok());
  EXPECT_FALSE(validate_name("name", std::string("a\0b", 3)).is_ok());
  EXPECT_EQ(validate_name("name", std::string(1025, 'a')).code(), ErrorCode::kLimitExceeded);
  EXPECT_EQ(quote_text("é\n\x1b\xff"), R"("é\n\x1b\xff")");
}

}  // namespace
}  // namespace epochstore
