// Loaded into libvirtd by the lab. To libvirt, a file in the folder guests/nfs/ then looks like one
// on NFS: it is shared between hosts, and has no attributes in which to count its users.
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

namespace {

bool is_on_nfs(const char* path) { return std::strstr(path, "/guests/nfs") != nullptr; }

// The guests' kernel serves every lab of a build, and a lab that ends never lowers such a count.
bool counts_users(const char* path) {
  return !is_on_nfs(path) && std::strstr(path, "/lib/gangway-lab/") == nullptr;
}

int describe_file_system(const char* path, auto* found) {
  const auto result = static_cast<int>(syscall(SYS_statfs, path, found));
  if (result == 0 && is_on_nfs(path)) found->f_type = NFS_SUPER_MAGIC;
  return result;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {

int statfs(const char* path, struct statfs* found) noexcept {
  return describe_file_system(path, found);
}

int statfs64(const char* path, struct statfs64* found) noexcept {
  return describe_file_system(path, found);
}

ssize_t getxattr(const char* path, const char* name, void* value, size_t size) noexcept {
  if (counts_users(path)) return syscall(SYS_getxattr, path, name, value, size);
  errno = ENOTSUP;
  return -1;
}
}
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
