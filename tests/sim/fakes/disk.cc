// Stands in for the C library's calls that sync, fill and measure a disk.
#include "sim/fakes/disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <fstream>
#include <set>

namespace gangway::sim {
namespace {

auto& synced = *new std::map<ino_t, std::string>;  // a tmpfs never uses a number again
auto& remembered = *new std::map<const Machine*, std::map<Path, std::string>>;

ino_t inode_of(const Path& file) {
  struct stat status{};
  return stat(file.c_str(), &status) == 0 ? status.st_ino : 0;
}

std::set<Path> files_of(const Machine& machine) {
  std::set<Path> files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(machine.data_dir())) {
    if (entry.is_regular_file()) files.insert(entry.path());
  }
  return files;
}

void overwrite(const Path& file, const std::string& content) {
  std::filesystem::create_directories(file.parent_path());
  std::ofstream(file) << content;
  synced[inode_of(file)] = content;
}

// Whether the calling daemon's disk has one of these faults, and the file is on it.
bool fails(int descriptor, std::initializer_list<Machine::DiskFault> faults) {
  if (world().current == nullptr) return false;
  const Machine& machine = world().current->machine;
  if (std::ranges::count(faults, machine.disk_fault) == 0) return false;
  const Path file = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
  if (file.string().find(machine.data_dir().string()) == std::string::npos) return false;
  errno = EIO;
  return true;
}

bool fails_to_write(int descriptor) {
  return fails(descriptor, {Machine::kReadOnly, Machine::kDead});
}

void drop_unsynced_blocks(int descriptor, std::string_view synced) {
  constexpr size_t kBlock = 4096;
  const std::string latest = read_file(fmt::format("/proc/self/fd/{}", descriptor));
  for (size_t at = 0; at < latest.size(); at += kBlock) {
    if (at < synced.size() && synced.substr(at, kBlock) == latest.substr(at, kBlock)) continue;
    fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, kBlock);
  }
}

int note_sync(int descriptor) {
  struct stat status{};
  if (fails(descriptor, {Machine::kFailsSyncs, Machine::kReadOnly, Machine::kDead})) {
    if (!fails(descriptor, {Machine::kDead}) && fstat(descriptor, &status) == 0 &&
        S_ISREG(status.st_mode) && world().one_in(2)) {
      note("a failed sync dropped writes");
      drop_unsynced_blocks(descriptor, synced[status.st_ino]);
    }
    errno = EIO;
    return -1;
  }
  if (fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) {
    synced[status.st_ino] = read_file(fmt::format("/proc/self/fd/{}", descriptor));
  }
  return 0;
}

constexpr uint64_t kDiskSize = uint64_t{1} << 40;

uint64_t free_bytes() {
  if (world().current == nullptr) return kDiskSize;
  const Machine& machine = world().current->machine;
  if (machine.disk_full) return 0;
  if (!machine.vault_capacity) return kDiskSize;
  return *machine.vault_capacity - std::min(*machine.vault_capacity, used_bytes(machine));
}

bool has_room_for(size_t bytes) {
  if (free_bytes() >= bytes) return true;
  if (!world().current->machine.disk_full) note("a drain filled a vault");
  errno = ENOSPC;
  return false;
}

}  // namespace

std::string synced_content(const Path& file) { return synced[inode_of(file)]; }

uint64_t used_bytes(const Machine& machine) {
  uint64_t bytes = 0;
  for (const Path& file : files_of(machine)) {
    struct stat status{};
    if (stat(file.c_str(), &status) == 0) bytes += status.st_blocks * 512;
  }
  return bytes;
}

void write_back_now_and_then() {
  for (const Machine& machine : world().machines) {
    for (const Path& file : files_of(machine)) synced[inode_of(file)] = read_file(file);
  }
  world().after(30s, nullptr, write_back_now_and_then);
}

void drop_unsynced_writes(const Machine& machine) {
  for (const Path& file : files_of(machine)) {
    // Some of it may have reached the disk all the same.
    std::string content = synced_content(file);
    const std::string latest = read_file(file);
    if (content != latest) note("a loss of power dropped unsynced writes");
    if (world().one_in(3) && latest.size() > content.size()) {
      content = latest.substr(0, content.size() + world().below(latest.size() - content.size()));
    }
    overwrite(file, content);
  }
}

void wipe_disk(Machine& machine) {
  machine.disk_damaged = true;
  std::filesystem::remove_all(machine.data_dir());
  std::filesystem::create_directories(machine.data_dir());
}

void flip_stored_bits(Machine& machine, int count) {
  machine.disk_damaged = true;
  for (const Path& file : files_of(machine)) {
    std::string content = read_file(file);
    if (file.extension() != ".log" || content.empty()) continue;
    for (int i = 0; i < count; ++i) content[world().below(content.size())] ^= 1;
    overwrite(file, content);
  }
}

void remember_disk(const Machine& machine) {
  remembered[&machine].clear();
  for (const Path& file : files_of(machine)) remembered[&machine][file] = synced_content(file);
}

void put_back_old_disk(Machine& machine) {
  wipe_disk(machine);
  for (const auto& [file, content] : remembered[&machine]) overwrite(file, content);
}

}  // namespace gangway::sim

using gangway::sim::fails_to_write;
using gangway::sim::has_room_for;

int fsync(int descriptor) { return gangway::sim::note_sync(descriptor); }
int fdatasync(int descriptor) { return gangway::sim::note_sync(descriptor); }

ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset) {
  if (gangway::sim::fails(descriptor, {gangway::sim::Machine::kDead})) return -1;
  return syscall(SYS_pread64, descriptor, bytes, count, offset);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  if (fails_to_write(descriptor)) return -1;
  return has_room_for(count) ? syscall(SYS_pwrite64, descriptor, bytes, count, offset) : -1;
}

ssize_t pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  size_t bytes = 0;
  for (const iovec& part : std::span(parts, count)) bytes += part.iov_len;
  if (fails_to_write(descriptor) || !has_room_for(bytes)) return -1;
  gangway::sim::world().vault_written_at = gangway::now();  // nothing else writes this way
  return syscall(SYS_pwritev, descriptor, parts, count, offset, 0);
}

// Reserving room ahead would only make each sync slower to remember.
int fallocate(int descriptor, int mode, off_t offset, off_t length) {
  return mode == 0 ? 0 : syscall(SYS_fallocate, descriptor, mode, offset, length);
}

int statvfs(const char*, struct statvfs* disk) noexcept {
  *disk = {.f_bsize = 4096, .f_frsize = 4096, .f_blocks = 1 << 28};
  disk->f_bavail = disk->f_bfree = gangway::sim::free_bytes() / disk->f_frsize;
  return 0;
}
