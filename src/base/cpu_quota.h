#pragma once

#include <functional>
#include <optional>

#include "base/file.h"

namespace gangway {

// A control group inside this process's own, in which the kernel enforces a limit on its CPU time.
// The process is in it while this object lives. Every call blocks, and throws Error.
class CpuQuota {
 public:
  CpuQuota();
  CpuQuota(const CpuQuota&) = delete;
  ~CpuQuota();

  void set(std::optional<double> cores) const;  // nothing lifts the limit
  // Takes out the threads that have this name, and every process that this one has started.
  void release_others(std::string_view exempt_name) const;

 private:
  Path group_;
  bool is_version_1_ = false;
};

}  // namespace gangway
