#include "libvirt/qemu/stream.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "support/qemu_stream.h"

namespace gangway::libvirt {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Stage = StreamFilter::Stage;

std::string filtered(std::string_view stream, size_t piece = SIZE_MAX) {
  StreamFilter filter(QemuStream::kMemoryBytes);
  for (; !stream.empty(); stream.remove_prefix(std::min(piece, stream.size()))) {
    filter.feed(stream.substr(0, piece));
  }
  return filter.result();
}

QemuStream running() { return QemuStream().header().start_ram(); }

TEST(StreamFilter, KeepsTheDevicesAndTheLastVersionOfEachSmallPage) {
  const std::string expected = running()
                                   .command(11)
                                   .end()
                                   .page("pc.bios", 0, 'e')
                                   .page("", 1, 0)
                                   .close()
                                   .devices("{}")
                                   .bytes;
  for (const size_t piece : {SIZE_MAX, size_t{1}, size_t{7}, size_t{4099}}) {
    EXPECT_EQ(filtered(QemuStream::typical(), piece), expected) << piece;
  }
}

TEST(StreamFilter, KeepsTheFormOfAnOldMachine) {
  const auto old = [] { return QemuStream{.is_old = true}.header().start_ram(); };
  for (const char* description : {"", "{}"}) {
    StreamFilter filter(QemuStream::kMemoryBytes);
    const std::string stream =
        old().part().page("pc.ram", 0, 'a').close().end().close().devices(description).bytes;
    for (const char& byte : stream) filter.feed({&byte, 1});
    filter.note_end();
    EXPECT_EQ(filter.result(), old().end().close().devices(description).bytes);
  }
}

TEST(StreamFilter, KeepsWhichBlocksOfVirtioMemArePlugged) {
  QemuStream stream =
      running().number(4, 1).number(9, 4).name("0000:00:03.0/virtio-mem-device-early");
  stream.number(0, 4).number(1, 4).number(4 * kGiB, 8).number(130 * kMiB, 8).number(2 * kMiB, 8);
  stream.number(0, 4).number(2 * kMiB, 8).number(0, 8).number(1, 8).footer(9);
  stream.end().close().devices("{}");
  EXPECT_EQ(filtered(stream.bytes, 1), stream.bytes);
}

TEST(StreamFilter, KeepsAsManyPixelsAsTheGuestHasMemory) {
  const std::string pixels(QemuStream::kMemoryBytes, 'p');
  const std::string stream = running().end().close().text(pixels).devices("{}").bytes;
  EXPECT_TRUE(filtered(stream, kMiB) == stream);
}

TEST(StreamFilter, SaysWhereTheSmallPagesAreThatAreNotZero) {
  StreamFilter filter(QemuStream::kMemoryBytes);
  filter.feed(QemuStream::typical());
  std::vector<size_t> offsets;
  const std::string result = filter.result(&offsets);
  ASSERT_EQ(offsets.size(), 1);
  EXPECT_EQ(result.substr(offsets[0], kPageSize), std::string(kPageSize, 'e'));
}

TEST(StreamFilter, FindsTheStateInWhichQemuFoundTheGuest) {
  for (const std::string state : {"", "running", "guest-panicked"}) {
    QemuStream stream = running().end().close();
    if (!state.empty()) {
      stream.number(4, 1).number(9, 4).name("globalstate").number(0, 4).number(1, 4);
      stream.number(state.size() + 1, 4).text(state).text(std::string(100 - state.size(), 0));
    }
    StreamFilter filter(QemuStream::kMemoryBytes);
    filter.feed(stream.devices().bytes);
    EXPECT_EQ(filter.run_state(), state);
  }
}

TEST(StreamFilter, RefusesAStreamThatIsCutAnywhere) {
  const std::string stream = QemuStream::typical();
  for (size_t size = 0; size < stream.size(); ++size) {
    ASSERT_THAT([&] { filtered(stream.substr(0, size)); },
                ThrowsMessage<Error>(HasSubstr("cut short")));
  }
}

TEST(StreamFilter, SaysWhatIsWrongWithAStream) {
  const std::pair<QemuStream, const char*> cases[] = {
      {QemuStream().text("QEVM").number(2, 4), "begins with 5145564d00000002"},
      {QemuStream().header().command(3), "the command 3"},
      {QemuStream().header().start("vfio\n"), "saves \"vfio \" while the guest runs"},
      {QemuStream().header().part(), "out of place"},
      {QemuStream().header().start("ram").close(), "lists no RAM blocks"},
      {QemuStream().header().start("ram").number(kGiB | 4, 8).name("pc.ram").number(kGiB, 8),
       "but the guest has 67108864"},
      {running().part().number(0x40, 8), "flags 0x40"},
      {running().part().page("", 0, 0), "outside its RAM blocks"},
      {running().part().page("pc.rom", 0, 0), "outside its RAM blocks"},
      {running().part().page("pc.bios", 2, 0), "outside its RAM blocks"},
      {running().part().number(0x10, 8).part(), "no footer"},
      {running().number(2, 1).number(9, 4), "section 9, which never began"},
      {running().end().close().devices().text("x"), "goes on after its end"},
  };
  for (const auto& test : cases) {
    EXPECT_THAT([&] { filtered(test.first.bytes, 1); },
                ThrowsMessage<Error>(HasSubstr(test.second)));
  }
}

TEST(StreamFilter, FollowsQemusRounds) {
  constexpr uint64_t kPages = QemuStream::kMemoryBytes / kPageSize;
  const auto send = [](StreamFilter& filter, uint64_t pages) {
    QemuStream round;
    round.part().page("pc.ram", 0, 0);
    for (uint64_t page = 1; page < pages; ++page) round.page("", page, 0);
    filter.feed(round.close().bytes);
  };
  for (const uint64_t third : {4000, 100}) {  // no shorter than the second, or short
    StreamFilter filter(QemuStream::kMemoryBytes);
    filter.feed(running().bytes);
    send(filter, kPages);
    EXPECT_EQ(filter.pages_left_in_first_round(), 2);
    send(filter, 4096);
    EXPECT_EQ(filter.pages_left_in_first_round(), 0);
    send(filter, third);
    EXPECT_FALSE(filter.has_caught_up());
    send(filter, 1);
    EXPECT_TRUE(filter.has_caught_up());
    EXPECT_EQ(filter.stage(), Stage::kRunning);
    filter.feed(QemuStream().end().bytes);
    EXPECT_EQ(filter.stage(), Stage::kStopped);
  }
}

TEST(StreamFilter, AnEmptyOrVeryShortRoundShowsThatQemuIsIdle) {
  StreamFilter filter(QemuStream::kMemoryBytes);
  filter.feed(running().part().page("pc.ram", 0, 'a').close().part().close().bytes);
  EXPECT_FALSE(filter.has_been_idle() || filter.has_caught_up());
  filter.feed(QemuStream().part().page("pc.bios", 1, 'b').close().bytes);
  EXPECT_FALSE(filter.has_been_idle() || filter.has_caught_up());
  filter.feed(QemuStream().part().close().bytes);
  EXPECT_TRUE(filter.has_been_idle() && filter.has_caught_up());
  filter.feed(QemuStream().part().page("pc.ram", 0, 'c').bytes);
  EXPECT_TRUE(filter.has_been_idle());
  filter.feed(QemuStream().page("", 1, 'd').bytes);
  EXPECT_FALSE(filter.has_been_idle());
}

}  // namespace
}  // namespace gangway::libvirt
