#include "base/utf8.h"

#include <gtest/gtest.h>

#include "proto/domains.pb.h"

namespace gangway {
namespace {

TEST(Utf8, MarksEachStrayByte) {
  EXPECT_EQ(as_utf8("Büro"), "Büro");
  EXPECT_EQ(as_utf8("B\xfcro \xc3"), "B\uFFFDro \uFFFD");
  EXPECT_EQ(as_utf8("\xc3z\xed\xa0\x80"), "\uFFFDz\uFFFD\uFFFD\uFFFD");
}

TEST(Utf8, AMessageIsReadableOnceItIsRepaired) {
  proto::LibvirtAnswer answer;
  auto& domain =
      *answer.mutable_inventory()->add_domains()->mutable_definition()->mutable_libvirt();
  domain.set_name("\xfc");
  domain.add_needs("\xfc");
  (*answer.mutable_lacks())[7] = "\xfc";
  EXPECT_TRUE(repair_utf8(answer));
  EXPECT_FALSE(repair_utf8(answer));
  proto::LibvirtAnswer read;
  ASSERT_TRUE(read.ParseFromString(answer.SerializeAsString()));
  EXPECT_EQ(read.lacks().at(7), "\uFFFD");
}

}  // namespace
}  // namespace gangway
