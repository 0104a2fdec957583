#include "agent/domains/award.h"

#include "agent/domains/own_disks.h"
#include "ledger/rules/domains.h"

namespace gangway::agent {

using guest::DomainHost;

// The file names this host as both ends, since it has no instance of the move, and no hook to run.
Task<> fence_for_award(DomainParts& parts, proto::GuestRecord record) {
  const ledger::Self& self = parts.ledger.self();
  proto::MoveFile file;
  file.set_move(record.decided_move());
  *file.mutable_guest() = record.definition();
  file.set_instance(random_id());
  file.set_source(self.host);
  file.set_destination(self.host);
  file.set_boot_id(self.boot_id);
  co_await parts.libvirt.run([](DomainHost& host) { host.install_hook(); });
  if (parts.files.find(file.guest().libvirt().uuid()) == nullptr) co_await parts.files.write(file);
}

Task<std::optional<proto::GuestRecord>> carry_out_award(DomainParts& parts, proto::MoveFile file,
                                                        proto::Verdict::Award award) {
  const std::string& name = file.guest().name();
  proto::DefineDomain request;
  *request.mutable_definition() = file.guest();
  *request.mutable_award() = award;
  // Its arrival here has already set aside what other domains had left.
  if (file.instance() == file.move()) request.set_state(proto::DefineDomain::ANY_STORAGE);
  if (award.defines())
    *request.mutable_saved() = co_await parts.ledger.unfenced().saved_domain(name);
  const auto allowance =
      co_await allow_brought_files(parts, MoveId{file.move()}, file.guest().libvirt());
  const auto define = [&](DomainHost& host) { host.define(request); };
  const auto error = co_await try_await(parts.libvirt.run(define));
  parts.inventory.set_doubt(MoveId{file.move()}, error ? error->what() : "");
  if (error) throw Error(*error);
  if (award.defines())
    parts.notices.add(name, "redefined",
                      "it is defined here as it was at its last move, and shut off");
  proto::ChangeGuest report = ledger::confirm_request(name, MoveId{file.move()});
  report.mutable_confirm()->set_done_award(award.id());
  co_return co_await parts.ledger.ask(std::move(report));
}

Task<std::string> doubt_about_disks(DomainParts& parts, proto::GuestDefinition domain) {
  // Nova defines an instance anew at each start, with the disks that its database has.
  if (domain.libvirt().manager() == ledger::kNova) co_return "";
  proto::DefineDomain request;
  *request.mutable_definition() = std::move(domain);
  request.set_only_check(true);
  const auto check = [&](DomainHost& host) { host.define(request); };
  const auto error = co_await try_await(parts.libvirt.run(check));
  if (error && error->kind() != Error::kConflict) throw Error(*error);
  co_return error ? error->what() : "";
}

}  // namespace gangway::agent
