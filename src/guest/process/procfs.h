// What /proc says of a process. Any thread may call; every call blocks.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"

namespace gangway::guest::procfs {

// Names a file in every mount namespace.
struct FileId {
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  uint64_t inode = 0;

  static FileId of(const struct statx& status) {
    return {status.stx_dev_major, status.stx_dev_minor, status.stx_ino};
  }
  bool operator==(const FileId&) const = default;
};

// One entry of /proc/PID/maps or smaps.
struct Region {
  uint64_t begin = 0;
  uint64_t end = 0;
  bool writable = false;
  bool shared = false;
  FileId file;  // its inode is 0 for private anonymous memory
  uint64_t offset = 0;
  std::string name;
  std::string flags;  // the line "VmFlags", which only smaps has

  bool has_flag(std::string_view flag) const;
};
std::vector<Region> parse_maps(const std::string& text);

// The text of /proc/PID/NAME. Nothing if the process is gone, or may not be inspected.
std::optional<std::string> read(pid_t pid, const char* name);
std::optional<std::string> read(const std::string& path);
std::string first_line(const Path& file);  // also for /sys; empty if it cannot be read

// Calls `visit` with the path under /proc and the status of each descriptor of a process, in any
// of its threads. Returns false if it could not see them all.
using DescriptorVisitor = std::function<void(const std::string& path, const struct statx&)>;
bool visit_descriptors(pid_t pid, const DescriptorVisitor& visit);

// The bytes that the kernel could still provide, from swap too.
uint64_t available_memory();

std::vector<pid_t> all_processes();

}  // namespace gangway::guest::procfs
