#include "base/cpu_quota.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"
#include "base/lists.h"

namespace gangway {
namespace {

// A process that has used up its quota stands still for the rest of the period, its loop included.
constexpr int kPeriodUs = 10'000;

void write_to(const Path& file, const auto& value) {
  File::open(file, O_WRONLY).write(as_bytes(fmt::to_string(value)));
}

}  // namespace

CpuQuota::CpuQuota() {
  Path own;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; !is_version_1_ && std::getline(groups, line);) {
    const std::vector<std::string> parts = absl::StrSplit(line, absl::MaxSplits(':', 2));
    const std::vector<std::string> controllers = absl::StrSplit(parts.at(1), ',');
    is_version_1_ = has(controllers, "cpu");
    if (is_version_1_ || parts[1].empty()) own = "/sys/fs/cgroup/" + parts[1] + parts.at(2);
  }
  group_ = own / fmt::format("gangwayd-{:016x}", random_id());
  if (mkdir(group_.c_str(), 0755) != 0) throw system_error("making a group in " + own.string());
  try {
    if (!is_version_1_) {
      write_to(group_ / "cgroup.type", "threaded");
      write_to(own / "cgroup.subtree_control", "+cpu");
    }
    write_to(group_ / "cgroup.procs", getpid());
  } catch (const Error&) {
    rmdir(group_.c_str());
    throw;
  }
}

CpuQuota::~CpuQuota() {
  std::ofstream(group_.parent_path() / "cgroup.procs") << getpid();
  release_others("");
  rmdir(group_.c_str());
}

void CpuQuota::set(std::optional<double> cores) const {
  const auto quota_us = cores ? static_cast<int64_t>(*cores * kPeriodUs) : -1;
  if (is_version_1_) {
    if (cores) write_to(group_ / "cpu.cfs_period_us", kPeriodUs);
    return write_to(group_ / "cpu.cfs_quota_us", quota_us);
  }
  write_to(group_ / "cpu.max", cores ? fmt::format("{} {}", quota_us, kPeriodUs) : "max");
}

void CpuQuota::release_others(std::string_view exempt_name) const {
  const char* const list = is_version_1_ ? "tasks" : "cgroup.threads";
  std::ifstream threads(group_ / list);
  for (std::string thread; threads >> thread;) {
    std::string name;
    std::ifstream("/proc/self/task/" + thread + "/comm") >> name;
    // The write fails if the thread has ended.
    if (name.empty() || name == exempt_name) std::ofstream(group_.parent_path() / list) << thread;
  }
}

}  // namespace gangway
