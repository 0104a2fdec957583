#include "guest/confinement.h"

#include <linux/audit.h>
#include <linux/close_range.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cerrno>
#include <cstddef>
#include <cstdint>

#include "guest/pagemap_scan.h"

namespace gangway::guest {
namespace {

constexpr uint32_t kCall = offsetof(seccomp_data, nr);
constexpr uint32_t low_half(int argument) { return offsetof(seccomp_data, args) + 8 * argument; }

// Compares some bits of one word of seccomp_data with a value.
struct Condition {
  uint32_t word;
  uint32_t value;
  uint32_t mask = ~0U;
};

class Filter {
 public:
  void allow(std::initializer_list<Condition> all) { add(all, SECCOMP_RET_ALLOW); }
  void refuse(std::initializer_list<Condition> all, uint32_t error = EPERM) {
    add(all, SECCOMP_RET_ERRNO | error);
  }

  std::vector<sock_filter> program;

 private:
  // The first rule whose conditions all hold decides.
  void add(std::initializer_list<Condition> all, uint32_t verdict) {
    constexpr size_t kInstructionsInCondition = 3;
    size_t left = all.size();
    for (const Condition& condition : all) {
      const auto to_next_rule = static_cast<uint8_t>(--left * kInstructionsInCondition + 1);
      program.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, condition.word));
      program.push_back(BPF_STMT(BPF_ALU | BPF_AND | BPF_K, condition.mask));
      program.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, condition.value, 0, to_next_rule));
    }
    program.push_back(BPF_STMT(BPF_RET | BPF_K, verdict));
  }
};

}  // namespace

std::vector<sock_filter> confinement_filter(bool allow_sendmsg) {
  Filter filter;
  // The 32-bit calls have other numbers, and so would get past the rules below.
  filter.refuse({{offsetof(seccomp_data, arch), AUDIT_ARCH_I386}});
  filter.refuse({{kCall, __X32_SYSCALL_BIT, __X32_SYSCALL_BIT}});
  filter.refuse({{kCall, SYS_ftruncate}});
  filter.refuse({{kCall, SYS_truncate}});  // it zeroes memory without opening the file
  // An io_uring pins its fixed buffers for good, and makes calls that no filter sees.
  filter.refuse({{kCall, SYS_io_uring_setup}});

  // A child would inherit the mapping, but not its write protection. Threads are allowed, as long
  // as they share the descriptors that /proc shows.
  constexpr uint32_t kThread = CLONE_THREAD | CLONE_FILES;
  filter.allow({{kCall, SYS_clone}, {low_half(0), kThread, kThread}});
  for (const uint32_t call : {SYS_clone, SYS_fork, SYS_vfork, SYS_unshare}) {
    filter.refuse({{kCall, call}});
  }
  filter.refuse({{kCall, SYS_clone3}}, ENOSYS);  // the C library then uses clone
  filter.refuse(
      {{kCall, SYS_close_range}, {low_half(2), CLOSE_RANGE_UNSHARE, CLOSE_RANGE_UNSHARE}});

  // These make a second mapping, or a descriptor, without opening the file. Without mremap, the C
  // library's realloc copies.
  for (const uint32_t call : {SYS_mremap, SYS_remap_file_pages, SYS_pidfd_getfd}) {
    filter.refuse({{kCall, call}});
  }

  if (!allow_sendmsg) {
    filter.refuse({{kCall, SYS_sendmsg}});
    filter.refuse({{kCall, SYS_sendmmsg}});
  }

  // Only advice that removes no page and no page-table entry. Those entries are the record of what
  // was written, and of whether a second mapping was used.
  for (const uint32_t advice :
       {MADV_NORMAL, MADV_RANDOM, MADV_SEQUENTIAL, MADV_WILLNEED, MADV_DONTFORK, MADV_DOFORK,
        MADV_MERGEABLE, MADV_UNMERGEABLE, MADV_HUGEPAGE, MADV_NOHUGEPAGE, MADV_DONTDUMP,
        MADV_DODUMP, MADV_WIPEONFORK, MADV_KEEPONFORK, MADV_POPULATE_READ, MADV_POPULATE_WRITE}) {
    filter.allow({{kCall, SYS_madvise}, {low_half(2), advice}});
  }
  filter.refuse({{kCall, SYS_madvise}});
  filter.refuse({{kCall, SYS_process_madvise}});

  // The process may register for tracking, but only the daemon may protect pages.
  filter.allow({{kCall, SYS_ioctl}, {low_half(1), UFFDIO_API}});
  filter.allow({{kCall, SYS_ioctl}, {low_half(1), UFFDIO_REGISTER}});
  filter.refuse({{kCall, SYS_ioctl}, {low_half(1), UFFDIO << _IOC_TYPESHIFT, 0xff00}});
  filter.refuse({{kCall, SYS_ioctl}, {low_half(1), pagemap::kScan}});

  filter.allow({});
  return filter.program;
}

}  // namespace gangway::guest
