#include "libvirt/connection/event_loop.h"

#include <libvirt/libvirt.h>

#include <map>
#include <mutex>
#include <utility>

namespace gangway::libvirt::event_loop {
namespace {

thread_local int last_socket = -1;

class Timers {
 public:
  static void install() {
    const auto refuse = [](int socket, int, virEventHandleCallback, void*, virFreeCallback) {
      last_socket = socket;
      return -1;
    };
    virEventRegisterImpl(refuse, [](int, int) {}, [](int) { return -1; }, add, update, remove);
  }

  static void run_due() {
    const std::lock_guard one_at_a_time(all().running_);
    std::unique_lock lock(all().mutex_);
    const std::map<int, Timer> timers = all().timers_;
    std::erase_if(all().timers_, [](const auto& each) { return each.second.is_removed; });
    lock.unlock();
    for (const auto& [id, timer] : timers) {
      if (!timer.is_removed && timer.is_due) timer.fire(id, timer.argument);
      if (timer.is_removed && timer.release != nullptr) timer.release(timer.argument);
    }
  }

 private:
  struct Timer {
    virEventTimeoutCallback fire;
    void* argument;
    virFreeCallback release;  // libvirt forbids calling it from remove()
    bool is_due;
    bool is_removed = false;
  };

  static Timers& all() {
    static auto* timers = new Timers;
    return *timers;
  }
  static int add(int ms, virEventTimeoutCallback fire, void* argument, virFreeCallback release) {
    const std::lock_guard lock(all().mutex_);
    all().timers_[++all().last_id_] = {fire, argument, release, ms == 0};
    return all().last_id_;
  }
  static void update(int id, int ms) {
    const std::lock_guard lock(all().mutex_);
    if (all().timers_.contains(id)) all().timers_[id].is_due = ms == 0;
  }
  static int remove(int id) {
    const std::lock_guard lock(all().mutex_);
    if (!all().timers_.contains(id)) return -1;
    all().timers_[id].is_removed = true;
    return 0;
  }

  std::mutex running_;
  std::mutex mutex_;  // for the rest
  std::map<int, Timer> timers_;
  int last_id_ = 0;
};

}  // namespace

void install() { Timers::install(); }
void run_due() { Timers::run_due(); }
int take_socket() { return std::exchange(last_socket, -1); }

}  // namespace gangway::libvirt::event_loop
