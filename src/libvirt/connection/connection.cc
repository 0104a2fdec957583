#include "libvirt/connection/connection.h"

#include <libvirt/virterror.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "libvirt/connection/event_loop.h"
#include "libvirt/connection/spare_threads.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"

namespace gangway::libvirt {
namespace {

using Handle = std::shared_ptr<virConnect>;

// Between the nudges of a call that waits. The interval doubles.
constexpr Duration kFirstNudgeAfter = 50ms;
constexpr Duration kMaxNudgeInterval = 1s;
constexpr size_t kMaxUnansweredNudges = 16;  // on one handle

thread_local bool wants_new_connection = false;

// Closing waits for libvirtd too.
void close_soon(virConnectPtr connection) {
  start_on_spare_thread([=] { virConnectClose(connection); });
}

}  // namespace

struct Connection::State : std::enable_shared_from_this<State> {
  explicit State(std::string uri) : uri(std::move(uri)) {}

  Handle open() {
    const std::lock_guard lock(opening);
    if (!is_clogged.exchange(false) && handle && virConnectIsAlive(handle.get()) == 1)
      return handle;
    handle.reset();
    virConnectPtr opened = virConnectOpen(uri.c_str());
    if (opened == nullptr) throw Error(Error::kUnknown, "{}", last_error().what());
    socket = event_loop::take_socket();
    return handle = Handle(opened, close_soon);
  }

  // Of the threads that share a connection, one sends and reads for all. Before 10.0, libvirt's
  // library can fail to wake that one for another's request. The request then stays unsent until
  // libvirtd says something, which in a migration's Perform may be never. Any later request takes
  // it along. Under `mutex`.
  void nudge(Handle stuck) {
    if (running < 2 || !stuck || nudged.count(stuck.get()) >= kMaxUnansweredNudges) return;
    start_on_spare_thread([self = shared_from_this(), stuck] {
      unsigned long version = 0;
      virConnectGetLibVersion(stuck.get(), &version);
      const std::lock_guard lock(self->mutex);
      self->nudged.erase(self->nudged.find(stuck.get()));
    });
    nudged.insert(stuck.get());
  }

  const std::string uri;
  std::mutex opening;
  Handle handle;  // under `opening`
  std::atomic<int> socket = -1;
  // libvirtd serves only five calls of a connection at once, so one that hangs is left behind.
  std::atomic<bool> is_clogged = false;
  std::mutex mutex;
  std::multiset<std::string> overdue;  // under `mutex`: the UUIDs of calls that were given up
  int running = 0;  // under `mutex`: the calls that use a handle, also those given up
  std::multiset<virConnectPtr> nudged;  // under `mutex`: once for each unanswered nudge
};

Connection::Connection(std::string uri) : state_(std::make_shared<State>(std::move(uri))) {
  static std::once_flag once;
  std::call_once(once, [] {
    virInitialize();
    event_loop::install();
    virSetErrorFunc(nullptr, [](void*, virErrorPtr) {});  // by default it prints them
  });
}

Connection& Connection::shared(const std::string& uri) {
  static std::mutex mutex;
  static auto& connections = *new std::map<std::string, Connection>;
  const std::lock_guard lock(mutex);
  return connections.try_emplace(uri, uri).first->second;
}

int Connection::socket() const { return state_->socket; }

void Connection::run(std::string_view doing, const std::string& uuid, Duration timeout,
                     std::function<void(virConnectPtr)> work) {
  struct Call {
    std::condition_variable changed;
    bool returned = false;
    bool given_up = false;
    std::optional<Error> error;
    Handle handle;  // while it runs
  };
  std::unique_lock lock(state_->mutex);
  if (state_->overdue.contains(uuid)) {
    throw Error(Error::kUnknown, "{}: libvirtd has not answered an earlier call", doing);
  }
  // Neither thread wakes the other under the lock. It might lose its core then, and every call of
  // this connection would wait.
  lock.unlock();
  const auto call = std::make_shared<Call>();
  start_on_spare_thread([state = state_, call, uuid, work = std::move(work)] {
    Handle handle;
    try {
      handle = state->open();
      {
        const std::lock_guard begun(state->mutex);
        call->handle = handle;
        ++state->running;
      }
      work(handle.get());
    } catch (const Error& error) {
      const bool broken = handle && virConnectIsAlive(handle.get()) != 1;
      call->error = Error(broken ? Error::kUnknown : error.kind(), "{}", error.what());
    } catch (const std::exception& error) {
      call->error = Error(Error::kFailed, "{}", error.what());
    }
    if (std::exchange(wants_new_connection, false)) state->is_clogged = true;
    std::unique_lock ended(state->mutex);
    if (std::exchange(call->handle, nullptr)) --state->running;
    call->returned = true;
    if (call->given_up) state->overdue.erase(state->overdue.find(uuid));
    ended.unlock();
    call->changed.notify_one();
  });

  lock.lock();
  const Time deadline = now() + timeout;
  for (Duration interval = kFirstNudgeAfter;
       !call->changed.wait_until(lock, std::min(deadline, now() + interval),
                                 [&] { return call->returned; }) &&
       now() < deadline;
       interval = std::min(2 * interval, kMaxNudgeInterval)) {
    state_->nudge(call->handle);
  }
  spdlog::trace("{} took {} us: uuid={}", doing, to_microseconds(now() + timeout - deadline), uuid);
  if (!call->returned) {
    call->given_up = true;
    state_->overdue.insert(uuid);
    state_->is_clogged = true;
    throw Error(Error::kUnknown, "{}: libvirtd did not answer in {}", doing,
                format_duration(timeout));
  }
  if (call->error) throw Error(call->error->kind(), "{}: {}", doing, call->error->what());
}

void renew_connection() { wants_new_connection = true; }

Error last_error() {
  const bool missing = virGetLastErrorCode() == VIR_ERR_NO_DOMAIN;
  return {missing ? Error::kNotFound : Error::kFailed, "{}", virGetLastErrorMessage()};
}

int check(int result) {
  if (result < 0) throw last_error();
  return result;
}

std::string take(char* text) { return own(check(text), free).get(); }

DomainHandle find_domain(virConnectPtr connection, const std::string& uuid) {
  DomainHandle domain(virDomainLookupByUUIDString(connection, uuid.c_str()));
  if (!domain && virGetLastErrorCode() != VIR_ERR_NO_DOMAIN) throw last_error();
  return domain;
}

DomainHandle get_domain(virConnectPtr connection, const std::string& uuid) {
  return DomainHandle(check(virDomainLookupByUUIDString(connection, uuid.c_str())));
}

std::vector<DomainHandle> list_domains(virConnectPtr connection, unsigned flags) {
  return list_all(virConnectListAllDomains, connection, flags, FreeDomain());
}

std::string uuid_of(virDomainPtr domain) {
  char uuid[VIR_UUID_STRING_BUFLEN] = {};
  virDomainGetUUIDString(domain, uuid);
  return uuid;
}

void refuse_if_arriving(const DomainHandle& domain) {
  if (is_arriving(virDomainGetName(domain.get())))
    throw Error(Error::kConflict, "it is being started, or migrated to this host");
}

std::string xml_of(const DomainHandle& domain, unsigned flags) {
  refuse_if_arriving(domain);
  return take(virDomainGetXMLDesc(domain.get(), flags));
}

pugi::xml_document xml_without_waiting(const DomainHandle& domain) {
  const std::string name = virDomainGetName(domain.get());
  pugi::xml_document xml;
  if (xml.append_copy(read_status(name).first_child().child("domain")) ||
      xml.load_file((Path(kDefinitions) / (name + ".xml")).c_str()))
    return sealed(std::move(xml));
  // Either its file has another name, or it is transient and has no QEMU yet.
  try {
    const auto [state, reason] = state_of(domain.get());
    if (state == VIR_DOMAIN_PAUSED && reason == VIR_DOMAIN_PAUSED_STARTING_UP) return {};
    if (state == VIR_DOMAIN_SHUTOFF && check(virDomainIsPersistent(domain.get())) == 0) return {};
    return parse_xml(xml_of(domain));
  } catch (const Error& error) {
    if (error.kind() != Error::kNotFound) throw;
    return {};
  }
}

DomainState state_of(virDomainPtr domain) {
  DomainState found;
  check(virDomainGetState(domain, &found.state, &found.reason, 0));
  return found;
}

}  // namespace gangway::libvirt
