#include "libvirt/qemu/stream.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace gangway::libvirt {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string number(uint64_t value, size_t size) {
  std::string bytes;
  while (size-- > 0) bytes.push_back(static_cast<char>(value >> (8 * size)));
  return bytes;
}

const std::string kMagic = "QEVM" + number(3, 4);
const std::string kTimer = "\4" + number(0, 4) + "\5timer" + number(2, 8) + std::string(24, '~');
const std::string kDevices = kTimer + "\x7e" + number(0, 4) + '\0';
const LargeBlocks kLarge{{"ram", 64 * kMiB}};
const SmallBlocks kSmall{{"bios", std::string(kPageSize, 'b') + std::string(kPageSize, 0)}};
const std::string kRam = "\1" + number(1 << 20, 4) + "\3ram" + number(4, 8) +  // its start
                         number((64 * kMiB + 2 * kPageSize) | 4, 8) +          // the list
                         "\3ram" + number(64 * kMiB, 8) + "\4bios" + number(2 * kPageSize, 8) +
                         number(8, 8) + "\4bios" + std::string(kPageSize, 'b') +  // a whole page
                         number(kPageSize | 0x22, 8) + '\0' + number(0x10, 8);    // a zero one
const std::string kDescription = "\6" + number(2, 4) + "{}";

TEST(Stream, HasTheMachineTheBlocksTheSmallPagesAndTheDevices) {
  EXPECT_EQ(make_stream("q35", kLarge, kSmall, kMagic + kDevices),
            kMagic + "\7" + number(3, 4) + "q35" + kRam + "\x7e" + number(1 << 20, 4) + kDevices +
                kDescription);
}

TEST(Stream, KeepsTheFormOfAnOldMachine) {
  EXPECT_EQ(make_stream("pc", kLarge, kSmall, kMagic + kTimer + '\0'),
            kMagic + kRam + kTimer + '\0' + kDescription);
}

TEST(Stream, KeepsAsManyPixelsAsTheGuestHasMemory) {
  const std::string devices = std::string(64 * kMiB, 'p') + kDevices;
  EXPECT_TRUE(
      make_stream("pc", kLarge, kSmall, kMagic + devices).ends_with(devices + kDescription));
}

TEST(Stream, RefusesDevicesThatAreCutShortOrOfAnotherKind) {
  for (const std::string& saved : {""s, kMagic, kMagic + kTimer, kMagic + "\4other" + '\0',
                                   "QEVM" + number(2, 4) + kDevices}) {
    EXPECT_THAT([&] { make_stream("pc", kLarge, kSmall, saved); },
                ThrowsMessage<Error>(HasSubstr("unknown kind")));
  }
}

TEST(Stream, RefusesBlocksThatItCannotHold) {
  LargeBlocks many;
  for (int i = 0; i < 2000; ++i) many[std::to_string(i)] = kGiB;
  for (const LargeBlocks& large :
       {LargeBlocks{{"", kGiB}}, LargeBlocks{{std::string(256, 'n'), kGiB}}, LargeBlocks{{"a", 0}},
        LargeBlocks{{"a", kGiB + 8}}, LargeBlocks{{"a", uint64_t{1} << 63}}, many}) {
    EXPECT_THAT([&] { make_stream("pc", large, kSmall, kMagic + kDevices); },
                ThrowsMessage<Error>(HasSubstr("RAM block")));
  }
}

}  // namespace
}  // namespace gangway::libvirt
