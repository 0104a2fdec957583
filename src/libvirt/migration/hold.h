#pragma once

#include "base/file.h"

namespace gangway::libvirt {

// A note that Gangway has paused an instance, or is about to. Others may pause a domain too, so
// only one that is held is ever resumed, by this daemon or a later one. It is written before each
// stop, and resuming.h reads from it whose a pause is. Any thread may call.
class Hold {
 public:
  explicit Hold(const Path& notes) : file_(notes / "hold") {}

  // A domain that was not running stays paused when the hold ends.
  void begin(bool was_running) const { write(was_running ? kWasRunning : "paused"); }
  void begin_quiet_stop() const { write(kQuietStop); }
  // libvirt has saved Gangway's stop as a migration's, so it will never call that a user's.
  void note_stop_in_job() const { write(kStopInJob); }
  // For a stop without a job, which libvirt calls a user's.
  void begin_plain_stop() const { write(kPlainStop); }
  void end() const { std::filesystem::remove(file_); }

  bool exists() const { return std::filesystem::exists(file_); }
  auto began_at() const { return std::filesystem::last_write_time(file_); }
  bool was_running() const {
    const std::string kind = read_file(file_);
    return kind == kWasRunning || kind == kQuietStop || kind == kStopInJob || kind == kPlainStop;
  }
  bool is_quiet_stop() const { return read_file(file_) == kQuietStop; }
  bool is_stop_in_job() const { return read_file(file_) == kStopInJob; }
  bool is_plain_stop() const { return read_file(file_) == kPlainStop; }

 private:
  static constexpr std::string_view kWasRunning = "running";
  static constexpr std::string_view kQuietStop = "quiet stop";
  static constexpr std::string_view kStopInJob = "stop in a job";
  static constexpr std::string_view kPlainStop = "plain stop";

  void write(std::string_view what) const { replace_unsynced_file(file_, what); }

  Path file_;
};

}  // namespace gangway::libvirt
