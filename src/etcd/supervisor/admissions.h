#pragma once

#include "etcd/supervisor/supervisor.h"

namespace gangway::etcd {

// Decides whom this host's etcd may talk to. etcd checks the revocation list only as it accepts a
// connection: it calls any member that its authority has signed. So it
// must restart when a member is revoked, and then trust only the other members' own certificates.
//
// That changes no record and no vote. A member that is shut out is one that is cut off, and a new
// certificate lets it in again. It cannot stay in by hiding its certificate, since those that the
// supervisors have shown are kept in a file. Loop only.
class Admissions {
 public:
  // etcd must start again whenever this changes.
  struct Verdict {
    std::set<std::string> shut_out;
    std::optional<std::string> only;  // if any is: the others' certificates, as PEM
    bool operator==(const Verdict&) const = default;
  };

  Admissions(const SupervisorSettings& settings, net::Credentials& credentials, Path file);

  // A member is shut out only after it has been asked for a new certificate. Throws nothing.
  Task<Verdict> decide();
  // Learns the certificates of new members at once, and of the others now and then.
  Task<> look_around();
  // etcd's. One that store.members lacks may never have shown a certificate.
  void note_voters(std::set<std::string> names) { voters_ = std::move(names); }
  // Whether a host is known that store.members lacks. It counts for as long as it has a seat.
  bool knows_unlisted() const;
  void forget_unlisted();

  // The serial numbers on the revocation list, and those of members' certificates that have
  // expired.
  std::set<std::string> refused_serials();
  // The members whose latest certificate that issuer has signed. It asks them all.
  Task<std::set<std::string>> members_signed_by(std::string issuer);

 private:
  struct Certificate {
    std::string name;
    std::string serial;
    std::string pem;
    int64_t expiry_unix_seconds = 0;
    bool operator==(const Certificate&) const = default;
  };

  static Certificate describe(X509* certificate);
  const Certificate* latest_of(const std::string& name) const;
  const std::set<std::string>& listed_serials();
  Verdict verdict();
  Task<> look_at(std::set<std::string> names);
  Task<> look_at_one(std::string name);
  void save();

  const SupervisorSettings& settings_;
  net::Credentials& credentials_;
  const Path file_;
  std::vector<Certificate> shown_;  // the latest last
  std::vector<Certificate> saved_;
  std::set<std::string> refused_;  // they have last shown a revoked one, which may not be in shown_
  std::set<std::string> voters_;
  std::set<std::string> listed_;  // as last read
  Time next_round_{};
};

}  // namespace gangway::etcd
