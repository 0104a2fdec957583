#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "spec.h"

namespace lab {

// Whom an event log is about.
class Subject {
 public:
  virtual ~Subject() = default;
  virtual uint64_t writes() const = 0;
  virtual std::string sha256() const = 0;  // of all its memory
};

enum class Stop { kPause, kQuiet };  // kQuiet: only to let its I/O finish

// What a copy tells the lab: its log, its side log and its counter, as README.md describes them.
class EventLog {
 public:
  EventLog(const Spec& spec, std::string host, const Subject& subject)
      : spec_(spec), host_(std::move(host)), subject_(subject) {}

  void started();
  void resumed(bool loaded, Stop after = Stop::kPause);
  int64_t began_ns() const { return began_ns_; }  // the time of the last of those two
  void stopping();  // its processors have stopped, so the next pause counts from now
  void wait_if_held_paused() const { wait_at_gate(".hold-pause"); }
  void paused(
      Stop stop, const std::function<void()>& finish_io = [] {});  // the wait is part of the pause
  void wrote();
  void held(double share);
  void proved(bool intact, bool running);

 private:
  void began(const char* event, nlohmann::json line);
  void wait_at_gate(const char* suffix) const;
  void append(const std::string& path, const char* event, int64_t ns, nlohmann::json line) const;

  const Spec& spec_;
  std::string host_;
  const Subject& subject_;
  volatile uint64_t* counter_ = nullptr;
  int64_t began_ns_ = 0;
  std::optional<int64_t> stopped_ns_;
};

}  // namespace lab
