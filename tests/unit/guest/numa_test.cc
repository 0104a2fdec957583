#include "guest/process/numa.h"

#include <gtest/gtest.h>
#include <linux/mempolicy.h>

namespace gangway::guest {
namespace {

NumaSetting thread(std::string cores, std::string nodes = "0-2", std::string policy = "default") {
  return NumaSetting::parse(
      "Cpus_allowed:\tff\nCpus_allowed_list:\t" + cores + "\nMems_allowed_list:\t" + nodes + "\n",
      "55d0c8a00000 " + policy + " file=/usr/bin/qemu:1 mapped=3 N0=3\n");
}

// On a host with three nodes of two cores.
std::optional<NumaSetting> writer(const NumaSetting& guest, const NumaSetting& own,
                                  NumberSet full = {}) {
  return imitate(guest, own, {0b11, 0b1100, 0b110000}, full);
}

TEST(Numa, ReadsAThreadsSetting) {
  EXPECT_EQ(thread("0,2-3,5", "1-2", "bind=static:1"),
            (NumaSetting{0b101101, 0b110, MPOL_BIND, 0b10}));
  EXPECT_EQ(thread("0", "0", "prefer (many):0-1"), (NumaSetting{1, 1, MPOL_PREFERRED_MANY, 0b11}));
  EXPECT_EQ(thread("0", "0", "local"), (NumaSetting{1, 1, MPOL_DEFAULT, 0}));
}

TEST(Numa, ChangesNothingForAGuestThatIsNotPinned) {
  EXPECT_EQ(writer(thread("0-5"), thread("0-5")), thread("0-5"));
  EXPECT_EQ(writer(thread("0-5"), thread("0")), thread("0"));
  EXPECT_EQ(writer(thread("0-5"), thread("0-5", "0-2", "bind:0")), thread("0-5"));
}

TEST(Numa, WritesFromItsOwnCoresOnThePinsNode) {
  EXPECT_EQ(writer(thread("3"), thread("0,2,4")), thread("2"));
  EXPECT_EQ(writer(thread("3", "1-2"), thread("0,2,4")), thread("2", "0-2", "bind:1-2"));
}

TEST(Numa, NamesThePinsNodeIfItHasNoCoreThere) {
  EXPECT_EQ(writer(thread("3"), thread("0")), thread("0", "0-2", "prefer (many):1"));
  EXPECT_EQ(writer(thread("3", "1-2"), thread("0")), thread("0", "0-2", "prefer (many):1"));
}

TEST(Numa, NeverSpillsOutOfTheGuestsCpuset) {
  EXPECT_EQ(writer(thread("3", "1"), thread("0")), thread("0", "0-2", "bind:1"));
  EXPECT_EQ(writer(thread("0-5", "2"), thread("0-5")), thread("0-5", "0-2", "bind:2"));
  EXPECT_EQ(writer(thread("3", "1-2"), thread("0"), 0b10), thread("0", "0-2", "bind:1-2"));
}

TEST(Numa, TakesTheGuestsOwnPolicy) {
  for (const char* policy : {"interleave:1-2", "prefer:2", "bind:2"})
    EXPECT_EQ(writer(thread("0-5", "0-2", policy), thread("0")), thread("0", "0-2", policy));
}

TEST(Numa, RefusesIfItsOwnCpusetLacksTheGuestsNodes) {
  EXPECT_EQ(writer(thread("3"), thread("0", "0")), std::nullopt);
  EXPECT_EQ(writer(thread("0-5", "1"), thread("0", "0")), std::nullopt);
  EXPECT_EQ(writer(thread("0-5"), thread("0", "0")), thread("0", "0"));
}

}  // namespace
}  // namespace gangway::guest
