// Each known way to change a guest's memory, tried on the real kernel. It must be refused, or be
// seen by tracking, or make the pause read all memory.
#include "guest/evidence.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <csignal>

#include "guest/memory_verifier.h"
#include "guest/process.h"
#include "guest/vmm_process.h"
#include "integration/guest/fixture.h"
#include "support/waiting.h"

namespace gangway::guest {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr size_t kBytes = 16 * kMiB;

class Evidence : public GuestFixture {
 protected:
  ~Evidence() override { std::filesystem::remove(disk_); }

  // False on a kernel that cannot track writes.
  bool boot(const char* descriptor = "close", Stage stage = Stage::kHasRun) {
    settings_.emulated_program = DEVIOUS_GUEST;
    definition_.set_memory_bytes(kBytes);
    for (const Path& argument : {memory_file(), disk_, Path(descriptor)}) {
      definition_.mutable_emulated()->add_arguments(argument);
    }
    guest_ =
        std::make_shared<LocalGuest>(definition_, InstanceId{1}, start_copy(Start::kBoot), false);
    send_a_round();
    verifier_.emplace(*guest_, std::nullopt, stage);
    return guest_->tracker().uses_kernel();
  }

  void send_a_round() {
    result_of(guest_->scan(Priority::kNormal));
    const auto stale = page::members_of(guest_->stale());
    result_of(guest_->rehash(stale, compute(), Priority::kNormal));
  }

  void check_ahead() {
    result_of(verifier_->quiesce());
    result_of(verifier_->check_ahead());
  }

  bool tries(const std::string& trick) {
    try {
      guest_->vmm().arrival().load_device_state(trick);
      return true;
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), HasSubstr("errno"));
      return false;
    }
  }

  // Returns how many pages differ, and fails the test if the pause has missed any.
  size_t pause() {
    guest_->vmm().departure().pause();
    const auto found = result_of(verifier_->check_in_pause([] {}));
    EXPECT_EQ(found, result_of(guest_->sweep(Priority::kNormal)));
    return found.size();
  }

  Path memory_file() const { return directory(0) / "memory"; }
  pid_t pid() const { return Process::find(directory(0) / "process").value().pid(); }

  const Path disk_ = fmt::format("/var/tmp/gangway-test-disk-{}", random_id());
  std::shared_ptr<LocalGuest> guest_;
  std::optional<MemoryVerifier> verifier_;
};

#define BOOT_OR_SKIP(...) \
  if (!boot(__VA_ARGS__)) GTEST_SKIP() << "this kernel cannot track writes"

enum class Fate { kRefused, kSeen, kReadInFull };
struct Trick {
  std::string name;
  Fate fate;
  const char* descriptor = "close";
};
void PrintTo(const Trick& trick, std::ostream* to) { *to << trick.name << "," << trick.descriptor; }

class Tricks : public Evidence, public testing::WithParamInterface<Trick> {};

TEST_P(Tricks, AtTheLastMomentAreRefusedOrSeenOrMakeThePauseReadAll) {
  const Trick& trick = GetParam();
  BOOT_OR_SKIP(trick.descriptor);
  check_ahead();
  EXPECT_EQ(tries(trick.name), trick.fate != Fate::kRefused);
  const size_t differing = pause();
  EXPECT_EQ(verifier_->doubt().has_value(), trick.fate == Fate::kReadInFull);
  EXPECT_TRUE(differing > 0 || trick.fate == Fate::kRefused || trick.name == "unknown-descriptor");
}
INSTANTIATE_TEST_SUITE_P(
    , Tricks,
    testing::ValuesIn<std::vector<Trick>>({{"store", Fate::kSeen},
                                           {"dontneed", Fate::kRefused},
                                           {"pageout", Fate::kRefused},
                                           {"truncate", Fate::kRefused},
                                           {"unshare-descriptors", Fate::kRefused},
                                           {"dontneed-all", Fate::kRefused},
                                           {"free", Fate::kRefused},
                                           {"remove", Fate::kRefused},
                                           {"mmap", Fate::kRefused},
                                           {"pwrite", Fate::kRefused},
                                           {"punch", Fate::kRefused},
                                           {"fork", Fate::kRefused},
                                           {"mremap", Fate::kRefused},

                                           {"protect-again", Fate::kRefused},
                                           {"pass-descriptor", Fate::kRefused},
                                           {"io_uring", Fate::kRefused},
                                           {"mmap", Fate::kReadInFull, "keep"},
                                           {"pwrite", Fate::kReadInFull, "keep"},
                                           {"punch", Fate::kReadInFull, "keep"},
                                           {"reopen", Fate::kReadInFull},
                                           {"unknown-descriptor", Fate::kReadInFull}}));

TEST_F(Evidence, AWrittenPageThatTheKernelReclaimsIsSeen) {
  BOOT_OR_SKIP();
  check_ahead();
  tries("store");
  // The kernel reclaims on request only what a single process has mapped.
  ::madvise(static_cast<ProcessBackedVmm&>(guest_->vmm()).mapping().data(), kBytes, MADV_DONTNEED);
  const auto id = procfs::FileId::of(File::open(memory_file(), O_PATH));
  const uint64_t address = procfs::mappings_of(id, procfs::read(pid(), "maps").value()).at(0).begin;
  const iovec all{reinterpret_cast<void*>(address), kBytes};  // NOLINT(performance-no-int-to-ptr)
  const File process(static_cast<int>(::syscall(SYS_pidfd_open, pid(), 0)));
  if (::syscall(SYS_process_madvise, process.descriptor(), &all, 1, MADV_PAGEOUT, 0) < 0) {
    GTEST_SKIP() << "it is not allowed";
  }
  EXPECT_EQ(pause(), 1);
}

TEST_F(Evidence, APauseReadsOnlyWhatWasWrittenSinceTheQuietMoment) {
  BOOT_OR_SKIP();
  tries("dontneed");
  send_a_round();
  check_ahead();
  tries("store");
  send_a_round();
  EXPECT_EQ(pause(), 0);
  EXPECT_EQ(verifier_->pages_read_in_pause(), 1);
}

TEST_F(Evidence, DirectReadsInFlightAcrossScansAreCovered) {
  replace_file(disk_, std::string(kBytes / 2, 'x') + std::string(kBytes / 2, 'y'));
  BOOT_OR_SKIP();
  for (int move = 0; move < 20; ++move) {
    if (!tries("direct-reads")) GTEST_SKIP() << "/var/tmp has no direct I/O";
    send_a_round();
    check_ahead();
    send_a_round();
    send_a_round();
    pause();
    EXPECT_EQ(verifier_->doubt(), std::nullopt);
  }
}

TEST_F(Evidence, AWriteFromOutsideThroughItsAddressSpaceIsSeen) {
  BOOT_OR_SKIP();
  check_ahead();
  const auto id = procfs::FileId::of(File::open(memory_file(), O_PATH));
  const uint64_t address = procfs::mappings_of(id, procfs::read(pid(), "maps").value()).at(0).begin;
  char byte = 'z';
  const iovec from{&byte, 1};
  const iovec to{reinterpret_cast<void*>(address), 1};  // NOLINT(performance-no-int-to-ptr)
  if (::process_vm_writev(pid(), &from, 1, &to, 1, 0) != 1) GTEST_SKIP() << "it is not allowed";
  EXPECT_EQ(pause(), 1);
}

TEST_F(Evidence, AnotherProcessThatComesAndGoesAtTheLastMomentIsNoticed) {
  BOOT_OR_SKIP();
  check_ahead();
  File::open(memory_file(), O_RDWR).write_at(0, as_bytes("new"));
  EXPECT_EQ(pause(), 1);
  EXPECT_THAT(verifier_->doubt(), Optional(HasSubstr("was opened")));
}

TEST_F(Evidence, AnotherProcessThatHadTheMemoryBeforeTheMoveIsFound) {
  BOOT_OR_SKIP();
  // One has a descriptor, and the other only a mapping.
  for (const bool maps : {false, true}) {
    std::optional<File> file = File::open(memory_file(), O_RDWR);
    void* mapping =
        maps ? ::mmap(nullptr, kPageSize, PROT_WRITE, MAP_SHARED, file->descriptor(), 0) : nullptr;
    if (maps) file.reset();
    const pid_t other = ::fork();
    while (other == 0) ::pause();
    const auto watch = guest_->memory().watch_access();
    ::kill(other, SIGKILL);
    ::waitpid(other, nullptr, 0);
    ::munmap(mapping, kPageSize);
    EXPECT_THAT(watch->doubt(), Optional(HasSubstr(std::to_string(other))));
  }
}

TEST_F(Evidence, ASecondMappingIsADoubtOnceAGuestHasRun) {
  BOOT_OR_SKIP("map-twice");
  check_ahead();
  EXPECT_THAT(verifier_->doubt(), Optional(HasSubstr("second mapping")));
}

// The trick is tried before or while the device state is loaded.
class ArrivingWithASecondMapping
    : public Evidence,
      public testing::WithParamInterface<std::pair<std::string, bool>> {};

TEST_P(ArrivingWithASecondMapping, IsReadInFullOnlyIfItUsesThat) {
  const auto& [trick, while_loading] = GetParam();
  BOOT_OR_SKIP("map-twice", Stage::kBeforeLoading);
  check_ahead();
  if (!while_loading) tries(trick);
  result_of(verifier_->check_before_loading());
  if (while_loading) tries(trick);
  EXPECT_EQ(result_of(verifier_->check_after_loading()).size(), 1);
  EXPECT_EQ(verifier_->doubt().has_value(), trick != "store");
}
INSTANTIATE_TEST_SUITE_P(, ArrivingWithASecondMapping,
                         testing::Values(std::pair("store", true), std::pair("second", false),
                                         std::pair("second", true),
                                         std::pair("second-and-drop", false),
                                         std::pair("second-and-drop", true),
                                         std::pair("second-and-unmap", true)));

// The first is the trick that is tried while the device state is loaded.
class ArrivingWithoutEvidence
    : public Evidence,
      public testing::WithParamInterface<std::pair<std::string, const char*>> {};

TEST_P(ArrivingWithoutEvidence, IsReadAgainOnlyIfLoadingCouldBypassTracking) {
  const auto& [trick, descriptor] = GetParam();
  BOOT_OR_SKIP(descriptor, Stage::kBeforeLoading);
  verifier_->note_doubt("the drain has --verify full");
  check_ahead();
  result_of(verifier_->check_before_loading());
  tries(trick);
  EXPECT_EQ(result_of(verifier_->check_after_loading()).size(), 1);
  EXPECT_EQ(verifier_->pages_read_in_pause() >= 2 * guest_->pages(), trick != "store");
}
INSTANTIATE_TEST_SUITE_P(, ArrivingWithoutEvidence,
                         testing::Values(std::pair("store", "close"),
                                         std::pair("store", "map-twice"),
                                         std::pair("second", "map-twice"),
                                         std::pair("second-and-unmap", "map-twice"),
                                         std::pair("pwrite", "keep")));

TEST_F(Evidence, AnAdoptedGuestHasItUnlessAnotherProcessHasItsMemory) {
  BOOT_OR_SKIP();
  const auto adopted = adopt(settings_, definition_, directory(0));
  take_dirty(*adopted);
  EXPECT_EQ(adopted->memory().inspect(Stage::kHasRun), std::nullopt);
  EXPECT_EQ(adopted->memory().watch_access()->doubt(), std::nullopt);
  const pid_t other = ::fork();
  while (other == 0) ::pause();
  EXPECT_THAT(adopted->memory().watch_access()->doubt(),
              Optional(HasSubstr(std::to_string(other))));
  ::kill(other, SIGKILL);
  ::waitpid(other, nullptr, 0);
}

TEST_F(Evidence, AGuestThatAnEarlierVersionStartedIsReadInFull) {
  BOOT_OR_SKIP();
  std::filesystem::remove(directory(0) / "confined");
  EXPECT_THAT(guest_->memory().inspect(Stage::kHasRun), Optional(HasSubstr("earlier version")));
}

// Gangway's own guests may not have one, but a process that another manager has started may.
TEST_F(Evidence, AnIoUringWithAFixedBufferIsFoundEvenWithoutItsDescriptor) {
  std::optional<File> file = File::open(root_ / "memory", O_RDWR | O_CREAT);
  file->write(as_bytes(std::string(kPageSize, 'a')));
  void* memory = ::mmap(nullptr, kPageSize, PROT_WRITE, MAP_SHARED, file->descriptor(), 0);
  const auto id = procfs::FileId::of(*file);
  file.reset();
  const auto begin = reinterpret_cast<uintptr_t>(memory);
  const auto inspect = [&] {
    return ProcessInspector(::getpid(), id).inspect({begin, begin + kPageSize}, Stage::kHasRun);
  };

  io_uring_params parameters{};
  std::optional<File> ring(File(static_cast<int>(::syscall(SYS_io_uring_setup, 1, &parameters))));
  iovec buffer{memory, kPageSize};
  if (::syscall(SYS_io_uring_register, ring->descriptor(), IORING_REGISTER_BUFFERS, &buffer, 1) !=
      0) {
    GTEST_SKIP() << "io_uring is not allowed here";
  }
  EXPECT_THAT(inspect(), Optional(HasSubstr("io_uring")));
  void* queue = ::mmap(nullptr, kPageSize, PROT_READ, MAP_SHARED, ring->descriptor(), 0);
  ring.reset();
  EXPECT_THAT(inspect(), Optional(HasSubstr("io_uring")));
  ::munmap(queue, kPageSize);
  ::munmap(memory, kPageSize);
}

}  // namespace
}  // namespace gangway::guest
