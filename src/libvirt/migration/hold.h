#pragma once

#include "base/file.h"

namespace gangway::libvirt {

// A note that Gangway has paused an instance, or is about to. Others may pause a domain too, so
// only one that is held is ever resumed, by this daemon or a later one. Any thread may call.
class Hold {
 public:
  explicit Hold(const Path& notes) : file_(notes / "hold") {}

  // A domain that was not running stays paused when the hold ends.
  void begin(bool was_running) const { write(was_running ? kWasRunning : "paused"); }
  void begin_quiet_stop() const { write(kQuietStop); }
  void end() const { std::filesystem::remove(file_); }

  bool exists() const { return std::filesystem::exists(file_); }
  auto began_at() const { return std::filesystem::last_write_time(file_); }
  bool was_running() const { return read_file(file_) == kWasRunning || is_quiet_stop(); }
  bool is_quiet_stop() const { return read_file(file_) == kQuietStop; }

 private:
  static constexpr std::string_view kWasRunning = "running";
  static constexpr std::string_view kQuietStop = "quiet stop";

  void write(std::string_view what) const { replace_unsynced_file(file_, what); }

  Path file_;
};

}  // namespace gangway::libvirt
