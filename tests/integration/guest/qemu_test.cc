#include <gmock/gmock.h>
#include <sys/socket.h>

#include "definition/qemu.h"
#include "guest/process.h"
#include "guest/qemu/monitor.h"
#include "integration/guest/fixture.h"

namespace gangway::guest {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class Qemu : public GuestFixture {
 protected:
  Qemu() {
    definition_.set_memory_bytes(192 * kMiB);
    qemu().set_accelerator("tcg");
    qemu().set_kernel(image_ / "kernel");
    qemu().set_initrd(image_ / "initrd");
    qemu().set_command_line("console=ttyS0 quiet no_timer_check lab_seed=1 lab_role=memory");
    qemu().set_console_log(root_ / "con,sole");
    add_disk(image_ / "root.raw", "raw", true);
  }

  proto::QemuGuest& qemu() { return *definition_.mutable_qemu(); }

  void add_disk(const Path& path, const char* format, bool read_only) {
    auto& disk = *qemu().add_disks();
    disk.set_path(path);
    disk.set_format(format);
    disk.set_cache("writeback");
    disk.set_read_only(read_only);
    definition::add_qemu_defaults(definition_);
  }

  // In place of Linux.
  void boot_from_sector(std::string sector) {
    sector.resize(510);
    sector += "\x55\xaa";
    sector.resize(kMiB);
    replace_file(root_ / "boot.raw", sector);
    qemu().Clear();
    qemu().set_accelerator("tcg");
    add_disk(root_ / "boot.raw", "raw", false);
  }

  void expect_a_good_check(Vmm& guest) {
    const size_t before = read_file(qemu().console_log()).size();
    guest.resume();
    const auto console = [&] { return read_file(qemu().console_log()).substr(before); };
    EXPECT_TRUE(eventually([&] { return console().find("memory ok") != std::string::npos; }, 120s));
    EXPECT_THAT(console(), testing::Not(HasSubstr("FAILED")));
  }

  static size_t count_dirty(Vmm& guest) {
    size_t count = 0;
    for (const PageRange& range : take_written(guest)) {
      count += range.end - range.begin;
    }
    return count;
  }

  const Path image_ = Path(GANGWAY_BIN) / "../lib/gangway-lab";
};

TEST_F(Qemu, LinuxMovesWithItsDiskAndSurvivesAnAbort) {
  const Path disk = root_ / "disk.qcow2";
  ASSERT_EQ(std::system(fmt::format("qemu-img create -q -f qcow2 {} 1M", disk.string()).c_str()),
            0);
  EXPECT_FALSE(writes_to_disk(definition_));
  add_disk(disk, "qcow2", false);
  EXPECT_TRUE(writes_to_disk(definition_));

  auto guest = start_copy(Start::kBoot);
  expect_a_good_check(*guest);
  copy_of(*guest)->destroy();
  expect_a_good_check(*guest);
  for (int move = 0; move < 2; ++move) {
    auto next = copy_of(*guest);
    EXPECT_TRUE(content_of(guest->memory()) == content_of(next->memory()));
    expect_a_good_check(*next);  // while the old copy lives: it has given up the disk
    guest->destroy();
    guest = std::move(next);
  }
}

TEST_F(Qemu, IsTrackedSlowedAndAdoptedInTheMiddleOfASave) {
  auto guest = start_copy(Start::kBoot);
  expect_a_good_check(*guest);
  if (!guest->memory().start_tracking()) {
    take_written(*guest);
    EXPECT_EQ(guest->memory().inspect(), std::nullopt);
    guest->departure().set_throttle(0.5);
    expect_a_good_check(*guest);
    guest->departure().pause();
    EXPECT_THAT(count_dirty(*guest), testing::AllOf(testing::Gt(0), testing::Lt(20000)));
    EXPECT_EQ(count_dirty(*guest), 0);
  }

  // The stream is never read, as if the daemon had been stopped and then replaced.
  guest->departure().pause();
  int ends[2];
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends), 0);
  {
    const File ours(ends[0]), theirs(ends[1]);
    qemu::Monitor monitor(directory(0) / "monitor", now() + 60s);
    monitor.execute("getfd", {{"fdname", "state"}}, theirs.descriptor());
    monitor.execute("migrate", {{"uri", "fd:state"}});
  }
  Socket::connect(directory(0) / "monitor", SOCK_STREAM, now() + 60s).send(R"({"execute": "qu)");
  guest = adopt(settings_, definition_, directory(0));
  ASSERT_TRUE(guest);
  expect_a_good_check(*guest);
  expect_a_good_check(*copy_of(*guest));
}

TEST_F(Qemu, IsSlowedWhileThatIsAskedForAndRunsAtFullSpeedAfterwards) {
  // It counts for ever: cli; xor ax, ax; mov ds, ax; again: inc dword [0x9004]; jmp again
  using namespace std::string_literals;
  boot_from_sector("\xfa\x31\xc0\x8e\xd8\x66\xff\x06\x04\x90\xeb\xf9"s);
  const auto guest = start_copy(Start::kBoot);
  const auto count = [&] { return load<uint32_t>(read_page(guest->memory(), 9).data() + 4); };
  const int processor = qemu::Monitor(directory(0) / "monitor", now() + 60s)
                            .execute("query-cpus-fast")[0]["thread-id"];
  guest->resume();
  ASSERT_TRUE(eventually([&] { return count() > 1'000'000; }, 120s));

  // A thread that is waiting for a core counts as awake, so a busy machine cannot pass for slowing.
  struct Second {
    double awake;
    uint32_t work;
  };
  const auto watch = [&](const std::function<void()>& meanwhile = [] {}) {
    constexpr int kSamples = 200;
    const uint32_t before = count();
    int awake = 0;
    for (int i = 0; i < kSamples; ++i, std::this_thread::sleep_for(5ms)) {
      if (i % 20 == 0) meanwhile();
      const std::string stat = read_file(fmt::format("/proc/{0}/task/{0}/stat", processor));
      awake += stat[stat.rfind(')') + 2] == 'R';
    }
    return Second{1.0 * awake / kSamples, count() - before};
  };

  Second throttled{};
  const auto is_slowed = [&] {
    throttled = watch([&] { guest->departure().set_throttle(0.9); });
    return throttled.awake < 0.3 && throttled.work > 0;
  };
  const auto is_at_full_speed = [&] {
    const Second second = watch();
    return second.awake > 0.9 && second.work / 3 > throttled.work;
  };
  ASSERT_TRUE(eventually(is_at_full_speed));
  ASSERT_TRUE(eventually(is_slowed));
  EXPECT_TRUE(eventually(is_at_full_speed)) << "slowing did not lapse";
  ASSERT_TRUE(eventually(is_slowed));
  guest->departure().set_throttle(0);
  EXPECT_GT(watch().awake, 0.6) << "slowing was not lifted before it would have lapsed";
  EXPECT_TRUE(eventually(is_at_full_speed));
}

TEST_F(Qemu, SavesItsDeviceStateInPauseAfterPause) {
  const auto guest = start_copy(Start::kBoot);
  for (int pause = 0; pause < 300; ++pause) {
    guest->resume();
    guest->departure().pause();
    ASSERT_GT(guest->departure().save_device_state().size(),
              256 * kKiB);  // more than a socket holds
  }
}

TEST_F(Qemu, AnEmptyCopyIsZeroAndRefusesToRunOrToLoadHalfAState) {
  const std::string state = start_copy(Start::kBoot)->departure().save_device_state();
  auto copy = start_copy(Start::kEmpty);
  EXPECT_THROW(copy->resume(), Error);  // by when it has come up
  EXPECT_EQ(content_of(copy->memory()).find_first_not_of('\0'), std::string::npos);
  EXPECT_THROW(copy->arrival().load_device_state(state.substr(0, state.size() / 2)), Error);
}

TEST_F(Qemu, AnEmptyCopyKeepsWhatIsPlacedWhileItComesUp) {
  const auto copy = start_copy(Start::kEmpty);
  const std::string first(2 * kMiB, 7);  // where its firmware would go
  copy->memory().write(numbers_in({0, 2 * kMiB / kPageSize}), as_bytes(first));
  copy->departure().pause();
  EXPECT_TRUE(content_of(copy->memory()).starts_with(first));
}

TEST_F(Qemu, BootsFromADiskOnAnotherMachineAndMoves) {
  // A boot sector that sends a dot to the serial port at each tick of the timer.
  boot_from_sector("\xba\xf8\x03\xb0.\xfb\xee\xf4\xeb\xfc");
  qemu().set_machine("pc-q35-7.2");
  qemu().set_cpus(2);
  qemu().set_console_log(root_ / "console");

  auto guest = start_copy(Start::kBoot);
  for (int move = 0; move < 2; ++move) {
    const auto dots = [&] { return std::ranges::count(read_file(root_ / "console"), '.'); };
    const auto before = dots();
    guest->resume();
    ASSERT_TRUE(eventually([&] { return dots() > before + 10; }));
    guest = copy_of(*guest);
  }
}

TEST_F(Qemu, RunsAsAnotherUser) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing user needs root";
  if (std::system(fmt::format("setpriv --reuid=nobody test -r {}", qemu().kernel()).c_str()) != 0) {
    GTEST_SKIP() << "other users cannot read the build directory";
  }
  std::filesystem::permissions(root_, std::filesystem::perms::all);
  settings_.user = "nobody";
  auto guest = start_copy(Start::kBoot);
  const pid_t pid = Process::find(directory(0) / "process")->pid();
  EXPECT_THAT(read_file(fmt::format("/proc/{}/status", pid)), HasSubstr("Uid:\t65534"));
  expect_a_good_check(*guest);
}

TEST_F(Qemu, AnImageThatNamesAnotherFileIsRefused) {
  const std::string other = root_ / "other.raw";
  replace_file(other, std::string(kMiB, 0));
  add_disk(root_ / "disk.qcow2", "qcow2", false);
  for (const std::string& option : {"-F raw -b " + other, "-o data_file=" + other}) {
    const std::string create =
        fmt::format("qemu-img create -q -f qcow2 {} {} 1M", option, qemu().disks(1).path());
    ASSERT_EQ(std::system(create.c_str()), 0);
    EXPECT_THAT([&] { start_copy(Start::kBoot); }, ThrowsMessage<Error>(HasSubstr("names a")));
  }
}

TEST_F(Qemu, ASuspendedGuestIsNotSaved) {
  // A boot sector that writes "sleep in S3" to the ACPI control register.
  boot_from_sector(std::string("\xfa\xba\x04\x06\xb8\x00\x24\xef\xeb\xfe", 10));
  const auto guest = start_copy(Start::kBoot);
  const auto is_suspended = [&] {
    qemu::Monitor monitor(directory(0) / "monitor", now() + 60s);
    return monitor.query("query-status", "status") == "suspended";
  };
  guest->resume();
  ASSERT_TRUE(eventually(is_suspended));
  guest->departure().pause();
  EXPECT_THAT([&] { guest->departure().save_device_state(); },
              ThrowsMessage<Error>(HasSubstr("suspended")));
  guest->resume();
  EXPECT_TRUE(is_suspended());
}

TEST_F(Qemu, AFailureToStartSaysWhy) {
  qemu().set_kernel("/no/such/kernel");
  EXPECT_THAT([&] { start_copy(Start::kBoot); },
              ThrowsMessage<Error>(HasSubstr("/no/such/kernel")));
}

TEST_F(Qemu, WhatCannotBeMovedSafelyIsRefusedWithTheReason) {
  const auto expect_refusal = [&](const char* reason, const auto& spoil) {
    proto::GuestDefinition definition = definition_;
    spoil(*definition.mutable_qemu());
    definition::add_qemu_defaults(definition);
    EXPECT_THAT([&] { definition::check_qemu(definition); },
                ThrowsMessage<Error>(HasSubstr(reason)));
  };
  expect_refusal("may lack", [](auto& q) { q.set_cpu_model("host"); });
  expect_refusal("may lack", [](auto& q) { q.set_cpu_model("qemu64,+invtsc"); });
  expect_refusal("must carry a version", [](auto& q) { q.set_machine("q35"); });
  expect_refusal("raw or qcow2", [](auto& q) { q.mutable_disks(0)->set_format("vmdk"); });
  expect_refusal("see every write", [](auto& q) { q.mutable_disks(0)->set_cache("unsafe"); });
  expect_refusal("every host sees", [](auto& q) { q.mutable_disks(0)->set_path("disk.raw"); });
  expect_refusal("bridge", [](auto& q) { q.add_networks(); });
  expect_refusal("kernel or a disk", [](auto& q) { q.Clear(); });
}

}  // namespace
}  // namespace gangway::guest
