#include "etcd/checksum.h"

#include <gtest/gtest.h>

#include "proto/ledger.pb.h"
#include "proto/places.pb.h"

namespace gangway::etcd {
namespace {

constexpr std::string_view kKey = "/gangway/hosts/a";

std::string host_record() {
  proto::HostRecord host;
  host.set_name("a");
  host.set_boot_id("0123456789");
  return host.SerializeAsString();
}

TEST(Checksum, NoFlippedBitGivesAnotherRecord) {
  const std::string stored = with_checksum(kKey, host_record());
  for (size_t bit = 0; bit < 8 * stored.size(); ++bit) {
    std::string value = stored;
    value[bit / 8] ^= 1 << bit % 8;
    if (remove_checksum(kKey, value)) {
      EXPECT_EQ(value, host_record()) << bit;
    } else {
      EXPECT_FALSE(proto::HostRecord().ParseFromString(value)) << bit;
    }
  }
}

TEST(Checksum, CoversTheKey) {
  std::string value = with_checksum(kKey, host_record());
  EXPECT_FALSE(remove_checksum("/gangway/hosts/c", value));
}

TEST(Checksum, RecordsPassBetweenReleasesWithAndWithoutIt) {
  std::string value = host_record();
  EXPECT_TRUE(remove_checksum(kKey, value));
  EXPECT_EQ(value, host_record());

  // An older release keeps the field that it does not know, at the end of what it writes.
  proto::HostRecord host;
  ASSERT_TRUE(host.ParseFromString(with_checksum(kKey, value)));
  host.set_boot_id("another");
  value = host.SerializeAsString();
  EXPECT_TRUE(remove_checksum(kKey, value));
  EXPECT_TRUE(host.ParseFromString(value) && host.boot_id() == "another");
}

TEST(Checksum, AnOlderReleaseCanUncordonAPlace) {
  const std::string key = "/gangway/places/r01";
  proto::PlaceRecord place;
  place.set_cordoned(true);
  ASSERT_TRUE(place.ParseFromString(with_checksum(key, place.SerializeAsString())));
  place.set_cordoned(false);
  std::string value = place.SerializeAsString();
  EXPECT_TRUE(remove_checksum(key, value));
  EXPECT_EQ(value, "");
}

}  // namespace
}  // namespace gangway::etcd
