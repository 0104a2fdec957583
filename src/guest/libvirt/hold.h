#pragma once

#include "base/file.h"

namespace gangway::guest::libvirt {

// A note in an instance's directory that Gangway has paused its domain, or is about to. Others may
// pause a domain too, so only one that is held is ever resumed, by this daemon or a later one. Any
// thread may call.
class Hold {
 public:
  explicit Hold(const Path& directory) : file_(directory / "hold") {}

  // A domain that was not running stays paused when the hold ends.
  void begin(bool was_running) const {
    replace_unsynced_file(file_, was_running ? kWasRunning : "paused");
  }
  void end() const { std::filesystem::remove(file_); }

  bool exists() const { return std::filesystem::exists(file_); }
  bool was_running() const { return read_file(file_) == kWasRunning; }

 private:
  static constexpr std::string_view kWasRunning = "running";

  Path file_;
};

}  // namespace gangway::guest::libvirt
