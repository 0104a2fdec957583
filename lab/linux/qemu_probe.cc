// Loaded into QEMU by the lab, so that a real guest keeps the same logs as an emulated one
// (lab/guest/README.md). It hears of each pause from QEMU itself, whoever does the migrating, and
// changes nothing. `writes` is always 0.
//
// /etc/libvirt/lab-guests is the folder of the specs. A domain that has none there is left alone.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "guest/digest.h"
#include "guest/event_log.h"

// What QEMU exports for its own modules. Weak, since the library may pass through other programs.
extern "C" {
struct Notifier {
  void (*notify)(Notifier*, void*);
  void* list[2];
};
#pragma GCC visibility push(default)
[[gnu::weak]] extern const char* qemu_name;
[[gnu::weak]] void* qemu_add_vm_change_state_handler_prio(void (*)(void*, bool, int), void*, int);
[[gnu::weak]] int qemu_ram_foreach_block(int (*)(void*, void*), void*);
[[gnu::weak]] const char* qemu_ram_get_idstr(void*);
[[gnu::weak]] bool qemu_ram_is_migratable(void*);
[[gnu::weak]] extern const char* const* const RunState_lookup;  // its first member: the names
[[gnu::weak]] uint8_t* qemu_ram_get_host_addr(void*);
[[gnu::weak]] size_t qemu_ram_get_used_length(void*);
[[gnu::weak]] void add_migration_state_change_notifier(Notifier*);
[[gnu::weak]] void migration_add_notifier(Notifier*, int (*)(Notifier*, void*, void*));  // from 9.0
[[gnu::weak]] void bdrv_drain_all();
[[gnu::weak]] int cpu_throttle_get_percentage();
#pragma GCC visibility pop
}

namespace lab {
namespace {

std::string spec_path() {
  return std::string("/etc/libvirt/lab-guests/") + qemu_name + ".spec.json";
}

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

int open_stat_of_a_processor() {
  std::error_code ignored;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task", ignored)) {
    std::string name;
    std::getline(std::ifstream(task.path() / "comm"), name);
    if (name.find("CPU") != std::string::npos)
      return open((task.path() / "stat").c_str(), O_RDONLY | O_CLOEXEC);
  }
  return -1;
}

// For how much of the next half second a tracer or a signal holds that thread.
int sample_percent_held(int stat) {
  constexpr int kSamples = 50;
  constexpr std::chrono::microseconds kInterval(9'300);  // out of step with any round period
  int held = 0;
  for (int sample = 0; sample < kSamples; ++sample) {
    std::this_thread::sleep_for(kInterval);
    std::array<char, 64> text{};
    if (pread(stat, text.data(), text.size() - 1, 0) <= 0) continue;
    const std::string_view line(text.data());
    held += line.find(") t") != line.npos || line.find(") T") != line.npos ? 1 : 0;
  }
  return 100 * held / kSamples;
}

class Probe final : public Subject {
 public:
  explicit Probe(bool loaded)
      : spec_(read_spec(spec_path())), event_log_(spec_, host_name(), *this) {
    loaded ? event_log_.resumed(true) : event_log_.started();
    if (spec_.halts) return;
    sigset_t all, before;  // QEMU decides which of its threads gets which signal
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    std::thread([this] {
      for (const int stat = open_stat_of_a_processor();;) note_throttle(sample_percent_held(stat));
    }).detach();
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  void stopping() { event_log_.stopping(); }
  void changed(bool running, std::string_view state) {
    running_ = running;
    note_throttle(0);
    if (running) return event_log_.resumed(false, stop_);
    stop_ = state == "finish-migrate" ? Stop::kPause : Stop::kQuiet;
    event_log_.paused(stop_);
  }
  // Any other stop becomes a move's pause once the device state is being saved.
  void migrating() {
    if (!running_ && std::exchange(stop_, Stop::kPause) == Stop::kQuiet)
      event_log_.wait_if_held_paused();
  }
  void saving(bool has_ended) {
    stop_ = Stop::kPause;
    if (has_ended) event_log_.wait_if_held_paused();
  }

  uint64_t writes() const override { return 0; }
  std::string sha256() const override {
    bdrv_drain_all();  // reads that are under way at a pause belong to it
    using Blocks = std::map<std::string, void*>;
    Blocks blocks;
    const auto note = [](void* block, void* found) {
      if (qemu_ram_is_migratable(block))
        static_cast<Blocks*>(found)->emplace(qemu_ram_get_idstr(block), block);
      return 0;
    };
    qemu_ram_foreach_block(note, &blocks);
    Sha256 hash;
    for (const auto& [name, block] : blocks)
      hash.add({qemu_ram_get_host_addr(block), qemu_ram_get_used_length(block)});
    return hash.hex();
  }

 private:
  void note_throttle(int percent_held) {
    const std::lock_guard lock(mutex_);
    const int percent = running_ ? std::max(percent_held, cpu_throttle_get_percentage()) : 0;
    if (percent != held_) event_log_.held(percent / 100.0);
    held_ = percent;
  }

  Spec spec_;
  EventLog event_log_;
  std::atomic<bool> running_ = true;
  Stop stop_ = Stop::kQuiet;
  std::mutex mutex_;
  int held_ = 0;
};

bool incoming = false;
Probe* probe = nullptr;  // from the first run until the process ends

void on_change(void*, bool running, int state) {
  if (probe != nullptr) {
    probe->changed(running, RunState_lookup[state]);
  } else if (running && qemu_name != nullptr && access(spec_path().c_str(), R_OK) == 0) {
    probe = new Probe(incoming);
  }
}

void on_stop(void*, bool running, int) {
  if (probe != nullptr && !running) probe->stopping();
}

int note_migration() {
  if (probe != nullptr) probe->migrating();
  return 0;
}

Notifier on_migration{[](Notifier*, void*) { note_migration(); }};

// Lets a test hold up or fail the start of a move's destination. The script is given QEMU's -name.
void run_the_labs_script(int argc, char** argv) {
  constexpr char kScript[] = "/etc/libvirt/lab-incoming";
  char** name = std::find(argv, argv + argc, std::string_view("-name"));
  if (access(kScript, R_OK) != 0 || name + 1 >= argv + argc) return;
  if (std::system((std::string("exec sh ") + kScript + " '" + name[1] + "'").c_str()) != 0)
    _exit(1);
}

[[gnu::constructor]] void install(int argc, char** argv) {
  if (qemu_add_vm_change_state_handler_prio == nullptr) return;
  incoming = std::find(argv, argv + argc, std::string_view("-incoming")) != argv + argc;
  if (incoming) run_the_labs_script(argc, argv);
  if (migration_add_notifier != nullptr) {
    migration_add_notifier(&on_migration, [](Notifier*, void*, void*) { return note_migration(); });
  } else {
    add_migration_state_change_notifier(&on_migration);
  }
  // Below every device's priority: last at a pause, and first at a resume.
  qemu_add_vm_change_state_handler_prio(on_change, nullptr, -1);
  // And above: the processors have stopped, but nothing has waited for a disk yet.
  qemu_add_vm_change_state_handler_prio(on_stop, nullptr, INT_MAX);
}

}  // namespace
}  // namespace lab

// For qemu_probe_loader.cc.
extern "C" [[gnu::visibility("default")]] void lab_note_save(bool has_ended) {
  if (lab::probe != nullptr) lab::probe->saving(has_ended);
}
