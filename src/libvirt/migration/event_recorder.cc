#include "libvirt/migration/event_recorder.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <libvirt/libvirt-qemu.h>
#include <sys/socket.h>

#include "libvirt/connection/event_loop.h"
#include "libvirt/connection/spare_threads.h"
#include "libvirt/migration/lasting_shell.h"

namespace gangway::libvirt {
namespace {

// Each outgoing migration, save or snapshot of memory makes a pass. An incoming one makes none.
constexpr char kUses[] = "^(RESUME|MIGRATION_PASS|JOB_STATUS_CHANGE)$";

// The last sleep lets libvirtd report QEMU's end.
constexpr char kScript[] = R"(read -r <&3 && exit; cat <&0 >"$1" &
while [ -f "$2" ] && [ -d "/proc/$3" ]; do sleep 1; done; [ -f "$2" ] && sleep 10; kill $!)";

// From libvirt's remote_protocol.x. A message has 32-bit words: its length, its program, a version,
// its procedure and three more. The last two words of this procedure are an event and its detail.
constexpr size_t kHeaderBytes = 28;
constexpr uint32_t kRemoteProgram = 0x20008086;
constexpr uint32_t kLifecycleProcedure = 318;

uint32_t word_at(std::string_view message, size_t offset) {
  return ntohl(load<uint32_t>(as_bytes(message).data() + offset));
}

void set_blocking(int socket, bool blocks) {
  const int flags = ::fcntl(socket, F_GETFL);
  ::fcntl(socket, F_SETFL, blocks ? flags & ~O_NONBLOCK : flags | O_NONBLOCK);
}

}  // namespace

struct EventRecorder::Subscription {
  explicit Subscription(DomainHandle of) : domain(std::move(of)) {}
  Subscription(const Subscription&) = delete;
  // It keeps its connection open until it has ended, which waits for libvirtd.
  ~Subscription() {
    start_on_spare_thread([domain = std::shared_ptr(std::move(domain)), uses = uses, ends = ends] {
      virConnectPtr to = virDomainGetConnect(domain.get());
      if (uses >= 0) virConnectDomainQemuMonitorEventDeregister(to, uses);
      if (ends >= 0) virConnectDomainEventDeregisterAny(to, ends);
      event_loop::run_due();
    });
  }

  void begin() {
    virConnectPtr to = virDomainGetConnect(domain.get());
    const auto on_use = [](virConnectPtr, virDomainPtr, const char*, long long, unsigned,
                           const char*, void*) {};
    const auto on_end = +[](virConnectPtr, virDomainPtr, int, int, void*) { return 0; };
    uses = check(virConnectDomainQemuMonitorEventRegister(
        to, domain.get(), kUses, on_use, nullptr, nullptr,
        VIR_CONNECT_DOMAIN_QEMU_MONITOR_EVENT_REGISTER_REGEX));
    ends = check(virConnectDomainEventRegisterAny(
        to, domain.get(), VIR_DOMAIN_EVENT_ID_LIFECYCLE,
        VIR_DOMAIN_EVENT_CALLBACK(reinterpret_cast<void (*)()>(on_end)), nullptr, nullptr));
  }

  DomainHandle domain;
  int uses = -1, ends = -1;
};

EventRecorder::EventRecorder(const std::string& uri, const std::string& uuid,
                             const guest::Process& qemu, const Path& file, const Path& while_exists)
    : connection_(uri),
      subscription_(connection_.call("asking for its events", uuid, [uuid](virConnectPtr to) {
        auto made = std::make_shared<Subscription>(get_domain(to, uuid));
        made->begin();
        return made;
      })) {
  lifeline_ = start_lasting_shell(
      kScript, {"gangway-recorder", file, while_exists, std::to_string(qemu.pid())},
      connection_.socket());
  set_blocking(connection_.socket(), true);  // for cat
}

EventRecorder::~EventRecorder() {
  ::send(lifeline_.descriptor(), "\n", 1, MSG_NOSIGNAL);
  set_blocking(connection_.socket(), false);
}

bool shows_unused_crash(std::string_view recorded) {
  while (recorded.size() >= kHeaderBytes) {
    const size_t length = word_at(recorded, 0);
    if (length < kHeaderBytes || length > recorded.size() ||
        word_at(recorded, 4) != kRemoteProgram || word_at(recorded, 12) != kLifecycleProcedure) {
      return false;
    }
    if (word_at(recorded, length - 8) == VIR_DOMAIN_EVENT_STOPPED) {
      const uint32_t how = word_at(recorded, length - 4);
      return how == VIR_DOMAIN_EVENT_STOPPED_FAILED || how == VIR_DOMAIN_EVENT_STOPPED_CRASHED ||
             how == VIR_DOMAIN_EVENT_STOPPED_SHUTDOWN;
    }
    recorded.remove_prefix(length);
  }
  return false;
}

}  // namespace gangway::libvirt
