#include "event_log.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "system.h"

namespace lab {
namespace {

using Json = nlohmann::json;
enum CounterWord { kWrites, kPid, kTime, kWords };

uint64_t* map_counter(const std::string& path) {
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  const std::array<uint64_t, kWords> zeros{};
  if (file < 0 || (lseek(file, 0, SEEK_END) == 0 && write(file, &zeros, sizeof zeros) < 0)) {
    fail("creating " + path);
  }
  auto* words = reinterpret_cast<uint64_t*>(map_for_writing(file).data());
  close(file);
  return words;
}

}  // namespace

void EventLog::started() { began("start", Json::object()); }

void EventLog::resumed(bool loaded, Stop after) {
  if (loaded) wait_at_gate(".hold-resume");
  Json line = {{"loaded", loaded}};
  if (after == Stop::kQuiet) line["quiet"] = true;
  began("resume", std::move(line));
  if (loaded) wait_at_gate(".hold-resumed");
}

void EventLog::began(const char* event, Json line) {
  if (spec_.witness) line["sha256"] = subject_.sha256();
  if (counter_ == nullptr && !spec_.counter.empty()) counter_ = map_counter(spec_.counter);
  if (counter_ != nullptr) counter_[kPid] = getpid();
  wrote();
  began_ns_ = monotonic_ns();
  append(spec_.log, event, began_ns_, std::move(line));
}

void EventLog::stopping() {
  wait_at_gate(".hold-stop");
  stopped_ns_ = monotonic_ns();
}

void EventLog::paused(Stop stop, const std::function<void()>& finish_io) {
  const int64_t last_instant = stopped_ns_.value_or(monotonic_ns());
  stopped_ns_.reset();
  finish_io();
  Json line = Json::object();
  if (spec_.witness) line["sha256"] = subject_.sha256();
  append(spec_.log, "pause", last_instant, std::move(line));
  if (stop == Stop::kPause) wait_if_held_paused();
}

void EventLog::wait_at_gate(const char* suffix) const {
  const std::string path = spec_.log + suffix;
  const int gate = spec_.log.empty() ? -1 : open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (gate < 0) return;
  const std::string line = Json{{"host", host_}, {"pid", getpid()}}.dump() + "\n";
  if (write(gate, line.data(), line.size()) > 0) flock(gate, LOCK_SH);
  close(gate);
}

void EventLog::wrote() {
  if (counter_ == nullptr) return;
  counter_[kWrites] = subject_.writes();
  counter_[kTime] = monotonic_ns();
}

void EventLog::held(double share) {
  append(spec_.side_log, "held", monotonic_ns(), {{"share", share}});
}

void EventLog::proved(bool intact, bool running) {
  append(spec_.side_log, "proof", monotonic_ns(), {{"ok", intact}, {"running", running}});
}

void EventLog::append(const std::string& path, const char* event, int64_t ns, Json line) const {
  if (path.empty()) return;
  line.update({{"event", event},
               {"host", host_},
               {"pid", getpid()},
               {"monotonic_ns", ns},
               {"writes", subject_.writes()}});
  const std::string text = line.dump() + "\n";
  const int file = open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644);
  if (file < 0 || write(file, text.data(), text.size()) != std::ssize(text)) {
    fail("appending to " + path);
  }
  close(file);
}

}  // namespace lab
