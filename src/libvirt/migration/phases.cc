#include "libvirt/migration/phases.h"

#include <dlfcn.h>
#include <libvirt/virterror.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "libvirt/connection/spare_threads.h"
#include "libvirt/qemu/kvm_clock.h"
#include "libvirt/qemu/monitor.h"

namespace gangway::libvirt {
namespace {

// As in libvirt's own libvirt_internal.h. Each mirrors an RPC, and is unchanged since 1.1.0.
using Begin = char*(virDomainPtr, virTypedParameterPtr, int, char** cookie_out, int*,
                    unsigned flags);
using PrepareTunnel = int(virConnectPtr, virStreamPtr, virTypedParameterPtr, int,
                          const char* cookie, int, char** cookie_out, int*, unsigned flags);
using Finish = virDomainPtr(virConnectPtr, virTypedParameterPtr, int, const char* cookie, int,
                            char** cookie_out, int*, unsigned flags, int cancelled);
using Confirm = int(virDomainPtr, virTypedParameterPtr, int, const char* cookie, int,
                    unsigned flags, int cancelled);

// libvirt takes a disk for shared only on the file systems that it knows, so storage.h checks that.
constexpr unsigned kSourceFlags =
    VIR_MIGRATE_LIVE | VIR_MIGRATE_CHANGE_PROTECTION | VIR_MIGRATE_UNSAFE;
// For an offline migration, libvirt does not ask QEMU what stands in the way. Confirm goes by its
// own flags.
constexpr unsigned kKeepingFlags = VIR_MIGRATE_CHANGE_PROTECTION | VIR_MIGRATE_UNSAFE |
                                   VIR_MIGRATE_OFFLINE | VIR_MIGRATE_PERSIST_DEST;
// Through a tunnel, QEMU reads a pipe from libvirtd. It needs no socket of its own, for which its
// user and its AppArmor profile would need rights.
constexpr unsigned kDestinationFlags =
    VIR_MIGRATE_LIVE | VIR_MIGRATE_TUNNELLED | VIR_MIGRATE_PAUSED;

constexpr Duration kPrepareTimeout = 50s;  // libvirt may probe QEMU first

// The library exports the phases under a symbol version that changes with each release, so a
// program that was linked against them would run with one release only.
template <typename Function>
Function* phase(const char* name) {
  void* found = ::dlsym(RTLD_DEFAULT, name);
  if (found == nullptr) throw Error(Error::kFailed, "this release of libvirt has no {}", name);
  return reinterpret_cast<Function*>(found);
}

virTypedParameter parameter(std::string_view field, const std::string& text) {
  virTypedParameter made{.type = VIR_TYPED_PARAM_STRING,
                         .value = {.s = const_cast<char*>(text.c_str())}};
  field.copy(made.field, field.size());
  return made;
}

// Receives a cookie from libvirt. A cookie is XML, and its length counts a final zero.
struct CookieOut {
  CookieOut() = default;
  CookieOut(const CookieOut&) = delete;
  ~CookieOut() { ::free(data); }
  std::string text() const { return data != nullptr ? std::string(data, size) : ""; }

  char* data = nullptr;
  int size = 0;
};

// The last reference to a connection closes it, which waits for libvirtd.
template <typename T>
std::shared_ptr<T> share(T* object, int (*release)(T*)) {
  return {check(object), [release](T* last) { start_on_spare_thread([=] { release(last); }); }};
}

virDomainPtr call_finish(virConnectPtr connection, const std::string& name,
                         const std::string& cookie, bool cancelled) {
  virTypedParameter named = parameter(VIR_MIGRATE_PARAM_DEST_NAME, name);
  CookieOut unused;
  return phase<Finish>("virDomainMigrateFinish3Params")(connection, &named, 1, cookie.data(),
                                                        cookie.size(), &unused.data, &unused.size,
                                                        kDestinationFlags, cancelled);
}

bool send_all(virStreamPtr stream, std::string_view bytes) {
  constexpr size_t kMaxMessageBytes = 252 * kKiB;  // the oldest limit of libvirt's RPC
  while (!bytes.empty()) {
    const std::string_view piece = bytes.substr(0, kMaxMessageBytes);
    const int sent = virStreamSend(stream, piece.data(), piece.size());
    if (sent <= 0) return false;
    bytes.remove_prefix(sent);
  }
  return virStreamFinish(stream) == 0;
}

// Only Finish would tell through libvirt that QEMU has loaded its stream. But QEMU reads that from
// a pipe of libvirtd's, and closes the pipe as the last step of loading.
using Pipes = std::map<Path, Path>;  // the target of each link in /proc/PID/fd

Pipes pipes_from_others(const guest::Process& qemu) {
  namespace fs = std::filesystem;
  Pipes pipes;
  std::set<Path> written;
  std::error_code gone;
  for (const auto& link : fs::directory_iterator(fmt::format("/proc/{}/fd", qemu.pid()), gone)) {
    const Path target = fs::read_symlink(link, gone);
    if (!target.native().starts_with("pipe:")) continue;
    const fs::perms mode = link.symlink_status(gone).permissions();
    if ((mode & fs::perms::owner_write) != fs::perms::none) written.insert(target);
    pipes[link] = target;
  }
  std::erase_if(pipes, [&](const auto& pipe) { return written.contains(pipe.second); });
  return pipes;
}

// Returns false if QEMU has ended instead, or takes too long.
bool await_close(const Pipes& pipes, const guest::Process& qemu) {
  const auto is_open = [](const auto& pipe) {
    std::error_code closed;
    return std::filesystem::read_symlink(pipe.first, closed) == pipe.second;
  };
  const Time deadline = now() + Connection::kTimeout;
  while (std::ranges::all_of(pipes, is_open)) {
    if (now() > deadline) return false;
    std::this_thread::sleep_for(200us);
  }
  return qemu.is_alive();
}

// An earlier job of Gangway's may be in the way, for which a slow libvirtd has yet to carry out a
// Confirm, or to see that its connection has closed. That is no refusal, and a reason to wait.
Error why_not_begun(const DomainHandle& domain) {
  Error error = last_error();
  if (virGetLastErrorCode() != VIR_ERR_OPERATION_INVALID) return error;
  if (virDomainSnapshotNum(domain.get(), 0) > 0) return error;
  return {Error::kUnknown, "{}", error.what()};
}

// Without a socket, it only starts the anchor.
void try_to_anchor(std::optional<JobAnchor>& anchor, const std::string& uuid,
                   std::optional<int> socket, const guest::Process& qemu,
                   const std::vector<std::string>& if_daemon_dies = {}, int its_socket = -1) try {
  if (!anchor || !anchor->can_hold()) anchor.emplace(uuid, qemu.pid(), if_daemon_dies, its_socket);
  if (socket) anchor->hold(*socket);
} catch (const std::runtime_error& error) {
  anchor.reset();
  spdlog::warn("{}; the job would end with this daemon: uuid={}", error.what(), uuid);
}

}  // namespace

SourceJob::SourceJob(const std::string& uri, std::string uuid, For purpose)
    : connection_(uri),
      uuid_(std::move(uuid)),
      begun_(connection_.call(
          "beginning its migration", uuid_, [uuid = uuid_, purpose](virConnectPtr to) {
            DomainHandle domain = get_domain(to, uuid);
            if (purpose == For::kInheriting) return Begun{share(domain.release(), virDomainFree)};
            CookieOut cookie;
            char* begun = phase<Begin>("virDomainMigrateBegin3Params")(
                domain.get(), nullptr, 0, &cookie.data, &cookie.size,
                purpose == For::kKeeping ? kKeepingFlags : kSourceFlags);
            if (begun == nullptr && purpose == For::kKeeping) throw why_not_begun(domain);
            std::string xml = take(begun);
            return Begun{share(domain.release(), virDomainFree), std::move(xml), cookie.text()};
          })) {}

auto SourceJob::call(std::string_view doing, auto work) {
  return connection_.call(
      doing, uuid_, [domain = begun_.domain, work](virConnectPtr) { return work(domain.get()); });
}

std::string SourceJob::with_domain(std::string_view doing,
                                   const std::function<std::string(virDomainPtr)>& work) {
  return call(doing, work);
}

nlohmann::json SourceJob::ask(std::string_view doing, std::string command, nlohmann::json arguments,
                              Duration timeout) {
  return connection_.call(
      doing, uuid_, timeout,
      [domain = begun_.domain, command = std::move(command), arguments = std::move(arguments)](
          virConnectPtr) { return order_qemu(domain.get(), command, arguments); });
}

void SourceJob::prepare_anchor(const guest::Process& qemu,
                               const std::vector<std::string>& if_daemon_dies) {
  try_to_anchor(anchor_, uuid_, std::nullopt, qemu, if_daemon_dies, socket_);
}

void SourceJob::forget_left_pause() {
  if (anchor_) anchor_->forget_command();
}

void SourceJob::outlast_daemon(const guest::Process& qemu) {
  try_to_anchor(anchor_, uuid_, socket_, qemu);
}

bool SourceJob::is_running() {
  return call("asking for its state", state_of).state == VIR_DOMAIN_RUNNING;
}

bool SourceJob::save_could_lose_clock() {
  return !is_running() && !call("asking whether it has run", kvm_has_run);
}

void SourceJob::resume() {
  call("resuming it", [](virDomainPtr domain) { check(virDomainResume(domain)); });
}

void SourceJob::suspend() {
  call("pausing it", [](virDomainPtr domain) { check(virDomainSuspend(domain)); });
}

void SourceJob::cancel() { confirm("cancelling its migration", true); }
void SourceJob::end() { confirm("ending its migration job", true, VIR_MIGRATE_OFFLINE); }
void SourceJob::stop_domain(bool undefine) {
  confirm("stopping its copy here", false, undefine ? VIR_MIGRATE_UNDEFINE_SOURCE : 0);
}
void SourceJob::undefine_shut_off() {
  confirm("undefining it", false, VIR_MIGRATE_OFFLINE | VIR_MIGRATE_UNDEFINE_SOURCE);
}

void SourceJob::confirm(std::string_view doing, bool cancelled, unsigned more_flags) {
  call(doing, [cancelled, more_flags](virDomainPtr domain) {
    check(phase<Confirm>("virDomainMigrateConfirm3Params")(domain, nullptr, 0, nullptr, 0,
                                                           kSourceFlags | more_flags, cancelled));
  });
}

DestinationJob::DestinationJob(const std::string& uri, std::string uuid, std::string name,
                               std::string xml, std::string begun_cookie)
    : connection_(uri),
      uuid_(std::move(uuid)),
      name_(std::move(name)),
      prepared_(connection_.call(
          "starting its new instance", uuid_, kPrepareTimeout,
          [xml = std::move(xml), begun = std::move(begun_cookie)](virConnectPtr to) {
            check(virConnectRef(to));
            Prepared prepared{share(to, virConnectClose),
                              share(virStreamNew(to, 0), virStreamFree)};
            virTypedParameter definition = parameter(VIR_MIGRATE_PARAM_DEST_XML, xml);
            CookieOut cookie;
            check(phase<PrepareTunnel>("virDomainMigratePrepareTunnel3Params")(
                to, prepared.stream.get(), &definition, 1, begun.data(), begun.size(), &cookie.data,
                &cookie.size, kDestinationFlags));
            return prepared;
          })) {}

void DestinationJob::load(std::string stream, const guest::Process& qemu) {
  connection_.call(
      "loading its state", uuid_,
      [prepared = prepared_, name = name_, stream = std::move(stream), qemu](virConnectPtr) {
        const Pipes pipes = pipes_from_others(qemu);
        const bool sent = !pipes.empty() && send_all(prepared.stream.get(), stream);
        if (sent && await_close(pipes, qemu)) return;
        // If QEMU has refused the stream, Finish reports what it said.
        const DomainHandle domain(
            check(call_finish(prepared.connection.get(), name, "", /*cancelled=*/true)));
        throw Error(Error::kFailed, "QEMU has not taken it");
      });
}

void DestinationJob::finish(std::string cookie) {
  connection_.call("ending its migration", uuid_,
                   [prepared = prepared_, name = name_, cookie = std::move(cookie)](virConnectPtr) {
                     const DomainHandle domain(check(call_finish(prepared.connection.get(), name,
                                                                 cookie, /*cancelled=*/false)));
                   });
}

void DestinationJob::prepare_anchor(const guest::Process& qemu) {
  try_to_anchor(anchor_, uuid_, std::nullopt, qemu);
}

void DestinationJob::get_ready_to_finish(const guest::Process& qemu) {
  connection_.call("ending its migration", uuid_, [prepared = prepared_](virConnectPtr) {
    unsigned long version = 0;
    check(virConnectGetLibVersion(prepared.connection.get(), &version));
  });
  try_to_anchor(anchor_, uuid_, socket_, qemu);
}

void DestinationJob::cancel() {
  connection_.call("ending its new instance", uuid_,
                   [prepared = prepared_, name = name_](virConnectPtr) {
                     cancel_arrival(prepared.connection.get(), name);
                     virStreamAbort(prepared.stream.get());
                   });
}

void cancel_arrival(virConnectPtr connection, const std::string& name) {
  const DomainHandle none(call_finish(connection, name, "", /*cancelled=*/true));
}

std::string as_offered(const DomainHandle& domain, const std::string& xml) {
  virTypedParameter given = parameter(VIR_MIGRATE_PARAM_DEST_XML, xml);
  CookieOut unused;
  return take(phase<Begin>("virDomainMigrateBegin3Params")(
      domain.get(), &given, 1, &unused.data, &unused.size, VIR_MIGRATE_LIVE | VIR_MIGRATE_UNSAFE));
}

}  // namespace gangway::libvirt
