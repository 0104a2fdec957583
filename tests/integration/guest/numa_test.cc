// These need two NUMA nodes, each with a core that they may use: see tests/kvm/test_numa.py.
#include "guest/process/numa.h"

#include <gmock/gmock.h>
#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/error.h"
#include "guest/process/process_memory.h"
#include "guest/process/procfs.h"
#include "support/pages.h"

namespace gangway::guest {
namespace {

using testing::Each;

constexpr PageNumber kPages = 2048;

NumberSet own_cores() {
  NumberSet cores;
  ::syscall(SYS_sched_getaffinity, 0, sizeof cores, &cores);
  return cores;
}

void pin(const NumberSet& cores) { ::syscall(SYS_sched_setaffinity, 0, sizeof cores, &cores); }

// The guest is a child of this process, whose thread stands for the daemon's, on node 0.
class TwoNodes : public testing::Test {
 protected:
  void SetUp() override {
    if (cores_of(0).none() || cores_of(1).none()) GTEST_SKIP() << "it needs two NUMA nodes";
    pin(cores_of(0));
  }
  ~TwoNodes() override {
    pin(all_cores_);
    if (!memory_) return;
    memory_->process().kill();
    ::waitpid(memory_->process().pid(), nullptr, 0);
  }

  NumberSet cores_of(int node) const {
    return all_cores_ & parse_number_list(procfs::first_line(
                            fmt::format("/sys/devices/system/node/node{}/cpulist", node)));
  }

  void start(const std::function<void()>& set_up, int sharing = MAP_PRIVATE) {
    ram_ = static_cast<char*>(::mmap(nullptr, kPages * kPageSize, PROT_READ | PROT_WRITE,
                                     sharing | MAP_ANONYMOUS, -1, 0));
    const pid_t child = ::fork();
    if (child == 0) set_up();
    while (child == 0) std::ignore = ::raise(SIGSTOP);
    ::waitpid(child, nullptr, WUNTRACED);
    memory_.emplace(Process::open(child).value(),
                    std::vector{Block{reinterpret_cast<uintptr_t>(ram_), kPages * kPageSize}});
  }

  // Has the kernel allocate one half of the memory by each way, and returns each page's node.
  std::vector<int> fill() {
    memory_->write(numbers_in({0, kPages / 2}), as_bytes(pages_from(1, kPages / 2)));
    EXPECT_TRUE(memory_->populate({kPages / 2, kPages}));
    return nodes();
  }

  std::vector<int> nodes() const {
    std::vector<void*> pages;
    for (size_t i = 0; i < kPages; ++i) pages.push_back(ram_ + i * kPageSize);
    std::vector<int> nodes(kPages, -1);
    ::syscall(SYS_move_pages, memory_->process().pid(), kPages, pages.data(), 0, nodes.data(), 0);
    return nodes;
  }

  const NumberSet all_cores_ = own_cores();
  char* ram_ = nullptr;
  std::optional<ProcessMemory> memory_;
};

TEST_F(TwoNodes, MemoryLandsByTheGuestsPins) {
  start([&] { pin(cores_of(1)); });
  EXPECT_THAT(fill(), Each(1));
  EXPECT_EQ(own_cores(), cores_of(0));
  int mode = -1;
  ::syscall(SYS_get_mempolicy, &mode, 0, 0, 0, 0);
  EXPECT_EQ(mode, MPOL_DEFAULT);
}

TEST_F(TwoNodes, MemoryLandsByTheGuestsPolicy) {
  start([] {
    const uint64_t second = 0b10;
    ::syscall(SYS_set_mempolicy, MPOL_PREFERRED, &second, 64);
  });
  EXPECT_THAT(fill(), Each(1));
}

TEST_F(TwoNodes, SharedMemoryLandsThereTooAndNotByARead) {
  start([&] { pin(cores_of(1)); }, MAP_SHARED);
  memory_->read(numbers_in({0, kPages}), Buffer(kPages * kPageSize).span());
  EXPECT_THAT(nodes(), Each(testing::Lt(0)));
  memory_->write(numbers_in({0, kPages}), as_bytes(pages_from(1, kPages)));
  EXPECT_THAT(nodes(), Each(1));
}

TEST_F(TwoNodes, AWorkerStaysOnTheGuestsCoresBetweenItsWrites) {
  start([&] { pin(cores_of(1)); });
  pin(all_cores_);
  auto joined = memory_->join_numa_nodes();
  EXPECT_THAT(fill(), Each(1));
  EXPECT_EQ(own_cores(), cores_of(1));
  joined.reset();
  EXPECT_EQ(own_cores(), all_cores_);
}

}  // namespace
}  // namespace gangway::guest
