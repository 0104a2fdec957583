#include "run.h"

#include <poll.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <utility>

#include "busy_cores.h"
#include "event_log.h"
#include "machine.h"

namespace lab {
namespace {

constexpr int kListenerDescriptor = 3;
constexpr size_t kMaxRequestBytes = 65536;

// All in seconds.
constexpr double kMinSleep = 0.001;   // a fast writer writes in batches
constexpr double kMaxBatch = 0.002;   // after which it looks for requests
constexpr double kMaxBacklog = 0.25;  // a guest that the machine starves loses older writes

double seconds() { return static_cast<double>(monotonic_ns()) * 1e-9; }

int listen_for_proof_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  const int descriptor = signalfd(-1, &signals, SFD_CLOEXEC);
  if (descriptor < 0) fail("listening for signals");
  return descriptor;
}

bool has_untracked_writes(const Spec& spec) {
  return spec.writes[static_cast<size_t>(WriteKind::kUntracked)] > 0;
}

class Instance {
 public:
  Instance(const Spec& spec, const std::string& host, bool boot)
      : is_shared_(has_untracked_writes(spec)),
        ram_(map_ram(size_t{spec.pages} * kPageSize, is_shared_)),
        machine_(spec, ram_),
        event_log_(spec, host, machine_),
        busy_(spec.busy),
        state_(boot ? State::kBooted : State::kEmpty),
        max_owed_(1 + std::llround(kMaxBacklog * (spec.dirty + spec.burst.dirty) / kPageSize)) {
    if (boot) machine_.boot();
  }

  [[noreturn]] void run() {
    for (;;) {
      // One connection at a time, so that requests take effect in the order they were made.
      pollfd events[] = {{connection_ < 0 ? kListenerDescriptor : connection_, POLLIN},
                         {signals_, POLLIN}};
      const double sleep = std::min(time_to_sleep(), 3600.0);
      const timespec timeout{static_cast<time_t>(sleep), std::lround(std::fmod(sleep, 1) * 999e6)};
      ppoll(events, 2, &timeout, nullptr);
      if (events[0].revents != 0) serve();
      if (events[1].revents != 0) prove();
      if (state_ == State::kRunning) work();
    }
  }

 private:
  enum class State { kEmpty, kBooted, kLoaded, kRunning, kPaused };

  double time_to_sleep() const {
    if (state_ != State::kRunning) return INFINITY;
    if (owed_ > 0) return 0;
    double wake = clock_ + std::max(kMinSleep, machine_.seconds_to_next_write() / (1 - held_));
    if (held_ > 0) wake = std::min(wake, held_until_);
    return std::max(0.0, wake - seconds());
  }

  void keep_time() {
    const double now = seconds();
    owed_ = std::min(max_owed_, owed_ + machine_.pass((now - clock_) * (1 - held_)));
    clock_ = now;
  }

  void work() {
    keep_time();
    if (held_ > 0 && clock_ >= held_until_) hold(0);
    if (owed_ == 0) return;
    do {
      for (uint64_t i = 0; i < 16 && owed_ > 0; ++i, --owed_) machine_.write();
      event_log_.wrote();
    } while (owed_ > 0 && seconds() < clock_ + kMaxBatch);
  }

  void hold(double share, double for_seconds = 0) {
    if (state_ != State::kRunning) return;
    keep_time();
    if (share != held_) event_log_.held(share);
    held_ = share;
    busy_.set_pace(1 - share);
    held_until_ = clock_ + for_seconds;
  }

  void pause(Stop stop = Stop::kPause) {
    if (state_ != State::kRunning) return;
    hold(0);
    state_ = State::kPaused;
    owed_ = 0;
    busy_.set_pace(0);
    event_log_.paused(stop, [this] { machine_.finish_reads(); });
  }

  void resume(Stop after = Stop::kPause) {
    if (state_ == State::kRunning) return;
    if (state_ == State::kEmpty) throw std::runtime_error("it has no device state");
    // As a device does, it gets its own way into the memory only when the guest first runs.
    if (is_shared_ && state_ != State::kPaused) machine_.set_untracked_mapping(map_again(ram_));
    if (state_ == State::kBooted) {
      event_log_.started();
    } else {
      event_log_.resumed(state_ == State::kLoaded, after);
    }
    machine_.prepare_reads();
    busy_.set_pace(1);
    state_ = State::kRunning;
    clock_ = seconds();
  }

  void quiesce() {
    if (state_ != State::kRunning) return;
    const double held = held_;
    pause(Stop::kQuiet);
    resume(Stop::kQuiet);
    hold(held);
  }

  void prove() {
    signalfd_siginfo signal{};
    if (read(signals_, &signal, sizeof signal) < 0) return;
    if (state_ == State::kRunning || state_ == State::kPaused) {
      machine_.finish_reads();
      event_log_.proved(machine_.is_intact(), state_ == State::kRunning);
    }
  }

  std::string answer(std::string_view request) {
    if (request == "pause") {
      pause();
    } else if (request == "resume") {
      resume();
      return std::to_string(event_log_.began_ns());
    } else if (request == "quiesce") {
      quiesce();
    } else if (request.starts_with("slow ")) {
      const std::string share(request.substr(5)), for_seconds(request.substr(request.rfind(' ')));
      hold(std::clamp(std::stod(share), 0.0, 0.999), std::stod(for_seconds));
    } else if (request == "save") {
      if (state_ == State::kRunning) throw std::runtime_error("it is running");
      if (state_ == State::kEmpty) throw std::runtime_error("it has no device state");
      return machine_.save();
    } else if (request.starts_with("load ")) {
      if (state_ != State::kEmpty) throw std::runtime_error("it already has device state");
      machine_.load(request.substr(5));
      state_ = State::kLoaded;
    } else if (request != "hello") {
      throw std::runtime_error("unknown request");
    }
    return "";
  }

  void serve() {
    if (connection_ < 0) connection_ = accept4(kListenerDescriptor, nullptr, nullptr, SOCK_CLOEXEC);
    if (connection_ < 0) return;
    char request[kMaxRequestBytes];
    const ssize_t size = recv(connection_, request, sizeof request, MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return;
    if (size > 0) {
      std::string reply;
      try {
        reply = "+" + answer({request, static_cast<size_t>(size)});
      } catch (const std::exception& error) {
        reply = std::string("-") + error.what();
      }
      send(connection_, reply.data(), reply.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    }
    close(std::exchange(connection_, -1));
  }

  const int signals_ = listen_for_proof_signal();
  int connection_ = -1;
  const bool is_shared_;
  const std::span<uint8_t> ram_;
  Machine machine_;
  EventLog event_log_;
  BusyCores busy_;
  State state_;

  double clock_ = 0;   // up to when the machine's time has been advanced
  uint64_t owed_ = 0;  // writes that are due
  const uint64_t max_owed_;
  double held_ = 0;
  double held_until_ = 0;
};

}  // namespace

void run_guest(const Spec& spec, const std::string& host, bool boot) {
  Instance(spec, host, boot).run();
}

}  // namespace lab
