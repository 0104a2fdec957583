#include "guest/libvirt/qemu_events.h"

#include <libvirt/libvirt-qemu.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <thread>

namespace gangway::guest::libvirt {
namespace {

constexpr size_t kMaxEvents = 64;

// The least of an event loop that libvirt's library needs in order to deliver events. A connection
// receives them during any call, and then asks for a timer. So this loop has no thread, and watches
// no socket: that would turn on libvirtd's keepalives, which end the jobs of a daemon that stalls.
class Timers {
 public:
  static void install() {
    static std::once_flag once;
    std::call_once(once, [] {
      virEventRegisterImpl(
          [](int, int, virEventHandleCallback, void*, virFreeCallback) { return -1; },
          [](int, int) {}, [](int) { return -1; }, add, update, remove);
    });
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

struct Inbox {
  std::mutex mutex;
  std::vector<QemuEvents::Event> events;
};
using SharedInbox = std::shared_ptr<Inbox>;

// The guest can cause events without end. One of a new name is kept all the same.
void receive(virConnectPtr, virDomainPtr, const char* name, long long, unsigned, const char* json,
             void* argument) {
  Inbox& inbox = **static_cast<SharedInbox*>(argument);
  const std::lock_guard lock(inbox.mutex);
  const std::string details = json != nullptr ? json : "";
  const auto repeats = [&](const QemuEvents::Event& old) {
    return old.name == name && (old.details == details || inbox.events.size() >= kMaxEvents);
  };
  if (std::ranges::none_of(inbox.events, repeats)) inbox.events.push_back({name, details});
}

}  // namespace

struct QemuEvents::Subscription {
  Subscription(virConnectPtr connection, const std::string& uuid, const std::string& names)
      : domain(get_domain(connection, uuid)) {
    Timers::install();
    id = check(virConnectDomainQemuMonitorEventRegister(
        connection, domain.get(), names.c_str(), receive, new SharedInbox(inbox),
        [](void* argument) { delete static_cast<SharedInbox*>(argument); },
        VIR_CONNECT_DOMAIN_QEMU_MONITOR_EVENT_REGISTER_REGEX));
  }
  Subscription(const Subscription&) = delete;
  // It keeps its connection open until it has ended, which waits for libvirtd.
  ~Subscription() {
    std::thread([domain = std::move(domain), id = id] {
      virConnectDomainQemuMonitorEventDeregister(virDomainGetConnect(domain.get()), id);
      Timers::run_due();
    }).detach();
  }

  const SharedInbox inbox = std::make_shared<Inbox>();
  DomainHandle domain;
  int id = -1;
};

QemuEvents::QemuEvents(const std::string& uri, std::string uuid, std::string names)
    : connection_(uri),
      uuid_(std::move(uuid)),
      subscription_(connection_.call("asking for its events", uuid_,
                                     [uuid = uuid_, names = std::move(names)](virConnectPtr to) {
                                       return std::make_shared<Subscription>(to, uuid, names);
                                     })) {}

QemuEvents::Seen QemuEvents::look() {
  return connection_.call("asking for its state", uuid_,
                          [subscription = subscription_](virConnectPtr) {
                            const DomainState state = state_of(subscription->domain.get());
                            Timers::run_due();
                            const std::lock_guard lock(subscription->inbox->mutex);
                            return Seen{state, subscription->inbox->events};
                          });
}

}  // namespace gangway::guest::libvirt
