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

  static FileId of(const File& file);
  static FileId of(const struct statx& status) {
    return {status.stx_dev_major, status.stx_dev_minor, status.stx_ino};
  }
  bool operator==(const FileId&) const = default;
};

struct Mapping {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t offset = 0;

  bool operator==(const Mapping&) const = default;
};

// One entry of /proc/PID/maps or smaps.
struct Region {
  uint64_t begin = 0;
  uint64_t end = 0;
  bool writable = false;
  bool shared = false;
  FileId file;
  std::string name;
  std::string flags;  // the line "VmFlags", which only smaps has

  bool has_flag(std::string_view flag) const;
};
std::vector<Region> parse_maps(const std::string& text);

// The text of /proc/PID/NAME. Nothing if the process is gone, or may not be inspected.
std::optional<std::string> read(pid_t pid, const char* name);

// The mappings of one file, in the text of /proc/PID/maps.
std::vector<Mapping> mappings_of(const FileId& file, std::string_view maps);

// Calls `visit` with the path under /proc and the status of each descriptor of a process. Returns
// false if it could not see them all.
using DescriptorVisitor = std::function<void(const std::string& path, const struct statx&)>;
bool visit_descriptors(pid_t pid, const DescriptorVisitor& visit);

// Whether a process's page tables may map any page of this mapping.
bool may_have_touched(pid_t pid, const Mapping& mapping);
// The page faults of all its threads so far.
std::optional<uint64_t> count_faults(pid_t pid);

std::vector<pid_t> all_processes();
// True of this process, and of a guest that it is starting, until that has executed its program.
bool shares_our_memory(pid_t pid);

}  // namespace gangway::guest::procfs
