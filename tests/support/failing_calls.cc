// The C library's headers would declare some of these functions under other names.
#include "support/failing_calls.h"

#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>

extern "C" long syscall(long number, ...) noexcept;

namespace gangway {

FailingCalls& failing_calls() {
  static FailingCalls own;
  static FailingCalls* const plan = [] {
    constexpr int kReadAndWrite = 2;
    const char* file = std::getenv("FAILING_CALLS");
    if (file == nullptr || std::strcmp(program_invocation_short_name, "gangwayd") != 0) return &own;
    const auto descriptor = static_cast<int>(syscall(SYS_open, file, kReadAndWrite));
    void* shared = mmap(nullptr, sizeof own, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    syscall(SYS_close, descriptor);
    return static_cast<FailingCalls*>(shared);
  }();
  return *plan;
}

namespace {

constexpr int kNoDescriptor = -1;

bool fails(const char* call, int descriptor, const char* name) {
  FailingCalls& plan = failing_calls();
  if (plan.left <= 0) return false;
  const int earlier = errno;
  char link[4096], real[4096] = "", path[8192];
  std::snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (std::strncmp(name, "/proc/self/fd/", 14) == 0) std::snprintf(link, sizeof link, "%s", name);
  if (name[0] != '/' || std::strcmp(link, name) == 0)
    syscall(SYS_readlink, link, real, sizeof real - 1);
  std::snprintf(path, sizeof path, "%s%s%s", real, real[0] != 0 ? "/" : "", name);
  errno = earlier;
  if (std::strstr(path, plan.part) == nullptr || --plan.left != 0) return false;
  std::snprintf(plan.failed, sizeof plan.failed, "%s %.200s", call, path);
  errno = EIO;
  return true;
}

// On x86-64, each argument of these calls is one word.
using Word = intptr_t;

Word pass_on(void* next, Word a, Word b, Word c, Word d, Word e) {
  return reinterpret_cast<Word (*)(Word, Word, Word, Word, Word)>(next)(a, b, c, d, e);
}

const char* text(Word word) {
  return word != 0 ? reinterpret_cast<const char*>(word) : "";  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

#define WRAP(call, failure, descriptor, name)                               \
  Word wrap_##call(Word a, Word b, Word c, Word d, Word e) __asm__(#call);  \
  Word wrap_##call(Word a, Word b, Word c, Word d, Word e) {                \
    static void* const next = dlsym(RTLD_NEXT, #call);                      \
    if (fails(#call, static_cast<int>(descriptor), name)) return (failure); \
    return pass_on(next, a, b, c, d, e);                                    \
  }
#define BY_PATH(call, failure) WRAP(call, failure, kNoDescriptor, text(a))
#define BY_NAME_IN_DIRECTORY(call) WRAP(call, -1, a, text(b))
#define BY_DESCRIPTOR(call) WRAP(call, -1, a, "")

BY_PATH(stat, -1)
BY_PATH(lstat, -1)
BY_PATH(statfs, -1)
BY_PATH(access, -1)
BY_PATH(readlink, -1)
BY_PATH(open, -1)
BY_PATH(opendir, 0)
BY_PATH(fopen, 0)
BY_PATH(fopen64, 0)
BY_PATH(realpath, 0)
BY_NAME_IN_DIRECTORY(fstatat)
BY_NAME_IN_DIRECTORY(statx)
BY_NAME_IN_DIRECTORY(openat)
BY_DESCRIPTOR(fstat)
BY_DESCRIPTOR(fsync)
BY_DESCRIPTOR(fdatasync)

}  // namespace gangway
