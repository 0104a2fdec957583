#include "libvirt/connection/domain_events.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <thread>

#include "libvirt/connection/connection.h"
#include "libvirt/connection/event_loop.h"

namespace gangway::libvirt {

constexpr Duration kReconnectInterval = 500ms;

struct DomainEvents::Listener {
  void tell(std::string uuid) {
    const std::lock_guard lock(mutex);
    if (is_wanted) changed(std::move(uuid));
  }

  const std::function<void(std::string)> changed;
  std::mutex mutex;  // for calling that, and for clearing the next
  std::atomic<bool> is_wanted = true;
};

// It keeps to one connection, and ends with it.
class DomainEvents::Subscription {
 public:
  Subscription(virConnectPtr connection, std::shared_ptr<Listener> listener)
      : connection_(connection), listener_(std::move(listener)) {
    check(virConnectRef(connection));
  }
  Subscription(const Subscription&) = delete;
  ~Subscription() {
    std::thread([connection = connection_, ids = ids_] {  // these calls wait for libvirtd
      for (const int id : ids) virConnectDomainEventDeregisterAny(connection, id);
      virConnectClose(connection);
      event_loop::run_due();
    })
        .detach();
  }

  void begin() {
    using Text = const char*;
    add<int, int>(VIR_DOMAIN_EVENT_ID_LIFECYCLE);
    add<int, Text>(VIR_DOMAIN_EVENT_ID_METADATA_CHANGE);
    add<Text>(VIR_DOMAIN_EVENT_ID_DEVICE_ADDED);
    add<Text>(VIR_DOMAIN_EVENT_ID_DEVICE_REMOVED);
    add<Text, unsigned long long>(VIR_DOMAIN_EVENT_ID_MEMORY_DEVICE_SIZE_CHANGE);
    add<virTypedParameterPtr, int>(VIR_DOMAIN_EVENT_ID_TUNABLE);
    add<Text, int>(VIR_DOMAIN_EVENT_ID_TRAY_CHANGE);
    add<Text, int, int>(VIR_DOMAIN_EVENT_ID_BLOCK_JOB_2);
  }

  // The library reads its socket only during a call: see event_loop.h.
  void receive() const {
    unsigned long version = 0;
    check(virConnectGetLibVersion(connection_, &version));
    event_loop::run_due();
  }

 private:
  using Shared = std::shared_ptr<Listener>;

  template <typename... Details>
  void add(int event) {
    const auto hear = +[](virConnectPtr, virDomainPtr domain, Details..., void* listener) {
      (*static_cast<Shared*>(listener))->tell(uuid_of(domain));
      return 0;
    };
    ids_.push_back(check(virConnectDomainEventRegisterAny(
        connection_, nullptr, event, VIR_DOMAIN_EVENT_CALLBACK(reinterpret_cast<void (*)()>(hear)),
        new Shared(listener_), [](void* listener) { delete static_cast<Shared*>(listener); })));
  }

  virConnectPtr connection_;
  const Shared listener_;
  std::vector<int> ids_;
};

DomainEvents::DomainEvents(const std::string& uri, std::function<void(std::string)> changed)
    : listener_(std::make_shared<Listener>(std::move(changed))) {
  std::thread([connection = Connection(uri), listener = listener_]() mutable {
    std::shared_ptr<Subscription> subscription;
    while (listener->is_wanted) {
      try {
        if (!subscription) {
          subscription = connection.call("asking for events", "", [listener](virConnectPtr to) {
            auto made = std::make_shared<Subscription>(to, listener);
            made->begin();
            return made;
          });
          listener->tell("");
        }
        pollfd socket{connection.socket(), POLLIN};
        if (::poll(&socket, 1, kReconnectInterval / 1ms) <= 0) continue;
        connection.call("reading events", "", [=](virConnectPtr) { subscription->receive(); });
      } catch (const std::exception& error) {
        if (std::exchange(subscription, nullptr)) {
          spdlog::debug("{}", error.what());
          listener->tell("");
        }
        std::this_thread::sleep_for(kReconnectInterval);
      }
    }
  }).detach();
}

DomainEvents::~DomainEvents() {
  const std::lock_guard lock(listener_->mutex);
  listener_->is_wanted = false;
}

}  // namespace gangway::libvirt
