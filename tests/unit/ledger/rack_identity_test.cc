#include "ledger/rules/rack_identity.h"

#include <gtest/gtest.h>

namespace gangway::ledger {
namespace {

TEST(RackIdentity, IgnoresCasePunctuationAndLeadingZeros) {
  for (const char* name : {"r1", "R01", "r-001", "rack1", "Rack_01", "r.1."})
    EXPECT_TRUE(is_one_rack(name, "r01")) << name;
  EXPECT_TRUE(is_one_rack("Hall-A.07", "halla7"));
  EXPECT_TRUE(is_one_rack("r0", "r00"));
}

TEST(RackIdentity, KeepsApartWhatASiteMayHaveBothOf) {
  for (const char* name : {"r10", "r1a", "r1-0", "row1", "1", "r", "r0"})
    EXPECT_FALSE(is_one_rack(name, "r01")) << name;
  EXPECT_FALSE(is_one_rack("1-11", "11-1"));
  EXPECT_FALSE(is_one_rack("r0", "r"));
}

}  // namespace
}  // namespace gangway::ledger
