#include "libvirt/connection/qemu_events.h"

#include <libvirt/libvirt-qemu.h>

#include <algorithm>
#include <mutex>

#include "libvirt/connection/event_loop.h"
#include "libvirt/connection/spare_threads.h"

namespace gangway::libvirt {
namespace {

constexpr size_t kMaxEvents = 64;
constexpr size_t kMaxOrderedEvents = 1024;

struct Inbox {
  std::mutex mutex;
  std::vector<QemuEvents::Event> events;
};
using SharedInbox = std::shared_ptr<Inbox>;

// The guest can cause events without end. One of a new name is kept all the same.
void receive(virConnectPtr, virDomainPtr, const char* name, long long seconds, unsigned micros,
             const char* json, void* argument) {
  Inbox& inbox = **static_cast<SharedInbox*>(argument);
  const std::lock_guard lock(inbox.mutex);
  const std::string details = json != nullptr ? json : "";
  std::vector<QemuEvents::Event>& events = inbox.events;
  const std::string_view kind = name;
  const bool order_counts = kind == "STOP" || kind == "RESUME";
  const auto repeats = [&](const QemuEvents::Event& old) {
    if (old.name != kind) return false;
    return order_counts ? events.size() >= kMaxOrderedEvents
                        : old.details == details || events.size() >= kMaxEvents;
  };
  const Duration age =
      std::chrono::system_clock::now().time_since_epoch() - 1s * seconds - 1us * micros;
  if (std::ranges::none_of(events, repeats)) events.push_back({name, details, now() - age});
}

}  // namespace

struct QemuEvents::Subscription {
  Subscription(virConnectPtr connection, const std::string& uuid, const std::string& names)
      : domain(get_domain(connection, uuid)) {
    id = check(virConnectDomainQemuMonitorEventRegister(
        connection, domain.get(), names.c_str(), receive, new SharedInbox(inbox),
        [](void* argument) { delete static_cast<SharedInbox*>(argument); },
        VIR_CONNECT_DOMAIN_QEMU_MONITOR_EVENT_REGISTER_REGEX));
  }
  Subscription(const Subscription&) = delete;
  // It keeps its connection open until it has ended, which waits for libvirtd.
  ~Subscription() {
    start_on_spare_thread([domain = std::shared_ptr(std::move(domain)), id = id] {
      virConnectDomainQemuMonitorEventDeregister(virDomainGetConnect(domain.get()), id);
      event_loop::run_due();
    });
  }

  const SharedInbox inbox = std::make_shared<Inbox>();
  DomainHandle domain;
  int id = -1;
};

QemuEvents::QemuEvents(const Connection& connection, std::string uuid, std::string names)
    : connection_(connection),
      uuid_(std::move(uuid)),
      subscription_(connection_.call("asking for its events", uuid_,
                                     [uuid = uuid_, names = std::move(names)](virConnectPtr to) {
                                       return std::make_shared<Subscription>(to, uuid, names);
                                     })) {}

QemuEvents::Seen QemuEvents::look() {
  return connection_.call("asking for its state", uuid_,
                          [subscription = subscription_](virConnectPtr) {
                            const DomainState state = state_of(subscription->domain.get());
                            event_loop::run_due();
                            const std::lock_guard lock(subscription->inbox->mutex);
                            return Seen{state, subscription->inbox->events};
                          });
}

std::vector<QemuEvents::Event> QemuEvents::heard() {
  event_loop::run_due();
  const std::lock_guard lock(subscription_->inbox->mutex);
  return subscription_->inbox->events;
}

}  // namespace gangway::libvirt
