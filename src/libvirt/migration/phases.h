// The phases of libvirt's migration protocol, called one by one.
//
// The public API runs them all in one call, which resumes the source after any error, even if the
// destination has started. journal/libvirt-phases.md says why the phases are found by name.
//
// Any thread may call. Every call blocks for a bounded time, and throws Error.
#pragma once

#include <atomic>

#include "guest/process/process.h"
#include "libvirt/connection/connection.h"
#include "libvirt/migration/job_anchor.h"

namespace gangway::libvirt {

// One migration job of a domain. While it lasts, libvirt lets nobody change or resume the
// domain. It has a connection of its own, and libvirt drops the job if that closes.
class SourceJob {
 public:
  // libvirt begins no real migration of a domain whose ResumeLatch is closed. A job that is only to
  // keep others out, or to stop the domain, can always begin. It has no use for perform().
  // kInheriting begins none. It stands for the job of an earlier daemon's JobAnchor.
  enum class For { kMigrating, kKeeping, kInheriting };
  SourceJob(const std::string& uri, std::string uuid, For purpose = For::kMigrating);  // Begin

  const Connection& connection() const { return connection_; }
  const std::string& xml() const { return begun_.xml; }
  const std::string& cookie() const { return begun_.cookie; }

  // Makes QEMU write its stream to the Unix socket at this path, and returns the cookie for Finish.
  // It waits for as long as the stream does. If it fails, the job has ended and libvirt has resumed
  // the domain. If it returns, the domain stays paused whatever dies.
  std::string perform(const std::string& socket_path, std::string prepared_cookie);
  // These may overlap perform(). The first and the third may follow the end of the job.
  bool is_running();
  void set_downtime_limit(Duration limit);
  void suspend();
  void suspend_again();  // for its owner, after the end of the job
  void resume();         // only after the end of the job
  void abort();          // makes perform() fail
  void await_qemu();     // until its main thread answers, or refuses to
  bool has_suspended() const { return has_suspended_; }  // a guest that was running

  // Gives the job a JobAnchor, for as long as this object lasts. It only warns if it cannot.
  void outlast_daemon(const guest::Process& qemu);
  void prepare_anchor(const guest::Process& qemu);  // makes that faster

  // Any other call about the domain, on this job's connection. `work` is as in Connection::call().
  std::string with_domain(std::string_view doing,
                          const std::function<std::string(virDomainPtr)>& work);

  // Each ends the job, by Confirm. The first resumes the domain if it was running. The second stops
  // it as one that has migrated, so libvirt leaves the owners and labels of its shared disks alone.
  void cancel();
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
  std::atomic<bool> has_suspended_ = false;
};

// The job of a domain that is arriving. Until finish() has returned, libvirt destroys the domain if
// this object, this process or libvirtd ends. The domain is transient.
class DestinationJob {
 public:
  // Prepare. It starts QEMU, which waits for its stream.
  DestinationJob(const std::string& uri, std::string uuid, std::string name, std::string xml,
                 std::string begun_cookie);

  const std::string& cookie() const { return prepared_.cookie; }

  // Sends the stream, and waits until `qemu` has loaded it. The domain's disks stay inactive.
  void load(std::string stream, const guest::Process& qemu);
  // Ends the job. The domain stays paused, but newer releases of libvirt open its disks for
  // writing.
  void finish(std::string performed_cookie);
  // For just before that. It waits until libvirtd answers, and gives the job a JobAnchor.
  void get_ready_to_finish(const guest::Process& qemu);
  void prepare_anchor(const guest::Process& qemu);  // makes that faster
  void cancel();                                    // in place of finish(): destroys the domain

 private:
  struct Prepared {
    std::shared_ptr<virConnect> connection;
    std::shared_ptr<virStream> stream;
    std::string cookie;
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
