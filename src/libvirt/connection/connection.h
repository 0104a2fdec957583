#pragma once

#include <libvirt/libvirt.h>

#include <functional>
#include <memory>
#include <optional>
#include <pugixml.hpp>
#include <string>

#include "base/error.h"
#include "base/units.h"

namespace gangway::libvirt {

// A connection to libvirtd whose calls end in time, whatever libvirtd does. It opens at the first
// call, and again at the call after one that found it broken. Any thread may call.
//
// libvirt has no timeouts, so each call runs on another thread. One that is given up may take
// effect at any later time. Until it has returned, calls about the same domain fail at once, so
// that none overtakes it. Calls about the host count as those about one more domain. Others go on,
// since one domain that is stuck also holds up each list of domains.
class Connection {
 public:
  static constexpr Duration kTimeout = 20s;

  explicit Connection(std::string uri);
  static Connection& shared(const std::string& uri);  // one for the whole process

  // Returns what `work` returns. `work` may outlive this call, so it must capture only values.
  // `uuid` is empty for a call about the host. Throws Error::kUnknown if libvirtd did not answer.
  template <typename Work, typename Result = std::invoke_result_t<Work, virConnectPtr>>
  Result call(std::string_view doing, const std::string& uuid, Duration timeout, Work work) {
    if constexpr (std::is_void_v<Result>) {
      run(doing, uuid, timeout, std::move(work));
    } else {
      const auto result = std::make_shared<std::optional<Result>>();
      run(doing, uuid, timeout, [result, work](virConnectPtr to) { *result = work(to); });
      return std::move(**result);
    }
  }
  auto call(std::string_view doing, const std::string& uuid, auto work) {
    return call(doing, uuid, kTimeout, std::move(work));
  }

  // The descriptor of the last connection that was opened, or -1. It is closed with that.
  int socket() const;

 private:
  struct State;

  void run(std::string_view doing, const std::string& uuid, Duration timeout,
           std::function<void(virConnectPtr)> work);

  const std::shared_ptr<State> state_;  // shared with the threads
};

// ---- For the work of a call

void renew_connection();  // later calls get a new one
Error last_error();       // of this thread's last call of libvirt
// These throw last_error() if libvirt has failed.
int check(int result);
template <typename T>
T* check(T* result) {
  if (result == nullptr) throw last_error();
  return result;
}
std::string take(char* text);  // and frees it

// Frees an object of libvirt's, which may be null, with `release`.
template <typename T>
auto own(T* object, auto release) {
  return std::unique_ptr<T, decltype(release)>(object, release);
}

// Owns the objects that one of libvirt's `ListAll` functions returns.
template <typename Owner, typename T, typename Release>
auto list_all(int (*list)(Owner*, T***, unsigned), Owner* owner, unsigned flags, Release release) {
  T** found = nullptr;
  const size_t count = check(list(owner, &found, flags));
  const auto array = own(found, free);
  std::vector<std::unique_ptr<T, Release>> all;
  for (T* each : std::span(found, count)) all.emplace_back(each, release);
  return all;
}

struct FreeDomain {
  void operator()(virDomainPtr domain) const { virDomainFree(domain); }
};
using DomainHandle = std::unique_ptr<virDomain, FreeDomain>;
DomainHandle find_domain(virConnectPtr connection, const std::string& uuid);  // null if none
DomainHandle get_domain(virConnectPtr connection, const std::string& uuid);   // Error::kNotFound
std::vector<DomainHandle> list_domains(virConnectPtr connection, unsigned flags);
std::string uuid_of(virDomainPtr domain);
inline auto snapshots_of(const DomainHandle& domain) {  // parents first
  return list_all(virDomainListAllSnapshots, domain.get(), VIR_DOMAIN_SNAPSHOT_LIST_TOPOLOGICAL,
                  virDomainSnapshotFree);
}

// Throws Error::kConflict. libvirt makes each change of an arriving domain wait until it has
// arrived, and libvirt 11 also each reading of its XML.
void refuse_if_arriving(const DomainHandle& domain);
std::string xml_of(const DomainHandle& domain, unsigned flags = 0);  // it refuses likewise
// The live XML of any domain, or else its definition, from libvirt's files. Empty if it has gone.
pugi::xml_document xml_without_waiting(const DomainHandle& domain);

struct DomainState {
  int state = VIR_DOMAIN_NOSTATE;
  int reason = 0;
};
DomainState state_of(virDomainPtr domain);

// A call on the shared connection, whose work is given get_domain().
auto ask_domain(const std::string& uri, std::string_view doing, const std::string& uuid,
                auto work) {
  const auto on_domain = [uuid, work](virConnectPtr to) { return work(get_domain(to, uuid)); };
  return Connection::shared(uri).call(doing, uuid, on_domain);
}

}  // namespace gangway::libvirt
