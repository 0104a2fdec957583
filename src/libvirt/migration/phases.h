// The phases of libvirt's migration protocol, called one by one.
//
// The public API runs them all in one call, which resumes the source after any error, even if the
// destination has started. journal/libvirt-phases.md says why the phases are found by name.
// Perform is never called, since it would make QEMU write all of the guest's memory.
//
// Any thread may call. Every call blocks for a bounded time, and throws Error.
#pragma once

#include <nlohmann/json.hpp>

#include "guest/process/process.h"
#include "libvirt/connection/connection.h"
#include "libvirt/migration/job_anchor.h"

namespace gangway::libvirt {

// One migration job of a domain. While it lasts, libvirt lets nobody change or resume the
// domain. It has a connection of its own, and libvirt drops the job if that closes.
class SourceJob {
 public:
  // libvirt begins no real migration of a domain whose ResumeLatch is closed. A job that is only to
  // keep others out, or to stop the domain, can always begin.
  // kInheriting begins none. It stands for the job of an earlier daemon's JobAnchor.
  enum class For { kMigrating, kKeeping, kInheriting };
  SourceJob(const std::string& uri, std::string uuid, For purpose = For::kMigrating);  // Begin

  const Connection& connection() const { return connection_; }
  const std::string& xml() const { return begun_.xml; }
  const std::string& cookie() const { return begun_.cookie; }

  bool save_could_lose_clock();  // see qemu/kvm_clock.h
  bool is_running();
  void suspend();
  void resume();  // only after the end of the job

  // Gives the job a JobAnchor, for as long as this object lasts. It only warns if it cannot.
  void outlast_daemon(const guest::Process& qemu);
  // Makes that faster. The anchor runs `if_daemon_dies` until that, or until forget_left_pause().
  void prepare_anchor(const guest::Process& qemu, const std::vector<std::string>& if_daemon_dies);
  void forget_left_pause();

  // Gives QEMU's monitor a command, and returns its answer. It throws if QEMU refuses it.
  nlohmann::json ask(std::string_view doing, std::string command,
                     nlohmann::json arguments = nlohmann::json::object(),
                     Duration timeout = Connection::kTimeout);
  // Any other call about the domain, on this job's connection. `work` is as in Connection::call().
  std::string with_domain(std::string_view doing,
                          const std::function<std::string(virDomainPtr)>& work);

  // Each ends the job, by Confirm. The first resumes the domain if it was running at Begin, whoever
  // has paused it since. The second leaves it as it is. The third stops it as one that has
  // migrated, so libvirt leaves the owners and labels of its shared disks alone.
  void cancel();
  void end();
  void stop_domain(bool undefine);
  void undefine_shut_off();  // ends the kKeeping job of a domain that is shut off

 private:
  struct Begun {
    std::shared_ptr<virDomain> domain;  // it keeps to this connection, even if that has broken
    std::string xml;
    std::string cookie;
  };

  auto call(std::string_view doing, auto work);  // work(the domain)
  void confirm(std::string_view doing, bool cancelled, unsigned more_flags = 0);

  Connection connection_;
  const std::string uuid_;
  const Begun begun_;
  const int socket_ = connection_.socket();  // of `begun_.domain`
  std::optional<JobAnchor> anchor_;
};

// The job of a domain that is arriving. Until finish() has returned, libvirt destroys the domain if
// this object, this process or libvirtd ends. The domain is transient.
class DestinationJob {
 public:
  // Prepare. It starts QEMU, which waits for its stream.
  DestinationJob(const std::string& uri, std::string uuid, std::string name, std::string xml,
                 std::string begun_cookie);

  // Sends the stream, and waits until `qemu` has loaded it. The domain's disks stay inactive.
  void load(std::string stream, const guest::Process& qemu);
  // Ends the job. The domain stays paused, but newer releases of libvirt open its disks for
  // writing.
  void finish(std::string cookie);
  // For just before that. It waits until libvirtd answers, and gives the job a JobAnchor.
  void get_ready_to_finish(const guest::Process& qemu);
  void prepare_anchor(const guest::Process& qemu);  // makes that faster
  void cancel();                                    // in place of finish(): destroys the domain

 private:
  struct Prepared {
    std::shared_ptr<virConnect> connection;
    std::shared_ptr<virStream> stream;
  };

  Connection connection_;
  const std::string uuid_;
  const std::string name_;
  const Prepared prepared_;
  const int socket_ = connection_.socket();  // of `prepared_.connection`
  std::optional<JobAnchor> anchor_;
};

// Has libvirt destroy a domain that waits for Finish, whichever connection has prepared it. It does
// not tell whether that has worked. It is for the work of a Connection's call.
void cancel_arrival(virConnectPtr connection, const std::string& name);

// What Begin would return for that XML of the destination. It throws if the guest would have other
// hardware there, and leaves no job. It is for the work of a Connection's call.
std::string as_offered(const DomainHandle& domain, const std::string& xml);

}  // namespace gangway::libvirt
