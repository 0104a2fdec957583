#include "agent/domains/own_disks.h"

#include <spdlog/spdlog.h>

#include "disks/custody.h"
#include "disks/hints.h"

namespace gangway::agent {

using disks::Custody;
using guest::DomainHost;

Task<std::string> why_disks_are_missing(DomainParts& parts, MoveId move,
                                        proto::LibvirtDomain domain) {
  if (!domain.has_local_disks()) co_return "";
  const std::string reason = co_await parts.libvirt.peek([&](DomainHost& host) {
    return Custody(host.disk_directories(), move, domain).why_missing();
  });
  co_return reason.empty() ? "" : fmt::format("on {}, {}", parts.ledger.self().host, reason);
}

Task<bool> are_disks_torn(DomainParts& parts, MoveId move, proto::LibvirtDomain domain) {
  if (!domain.has_local_disks()) co_return false;
  co_return co_await parts.libvirt.peek(
      [&](DomainHost& host) { return Custody(host.disk_directories(), move, domain).is_torn(); });
}

Task<> take_disks_names_back(DomainParts& parts, MoveId move, proto::LibvirtDomain domain) {
  if (!domain.has_local_disks()) co_return;
  const auto error = co_await try_await(parts.libvirt.peek(
      [&](DomainHost& host) { Custody(host.disk_directories(), move, domain).take_names_back(); }));
  if (error) spdlog::warn("{}: uuid={}", error->what(), domain.uuid());  // the guest must not wait
}

Task<> claim_disks(DomainParts& parts, MoveId move, proto::LibvirtDomain domain,
                   bool must_be_here) {
  if (!domain.has_local_disks()) co_return;
  const auto claim = [&](DomainHost& host) {
    const Custody custody(host.disk_directories(), move, domain);
    custody.claim();
    if (const std::string reason = custody.why_missing(); must_be_here && !reason.empty())
      throw Error(Error::kConflict, "{}, or undefine the domain", reason);
  };
  const auto error = co_await try_await(parts.libvirt.peek(claim));
  parts.inventory.set_doubt(move, error ? error->what() : "");
  if (error) throw Error(*error);
}

// Only a commit or an abort shows that the winner's copy is as good as this.
Task<> give_up_disks(DomainParts& parts, proto::MoveFile file, proto::GuestRecord record) {
  if (!file.guest().libvirt().has_local_disks()) co_return;
  const bool is_source = file.source() == parts.ledger.self().host;
  const bool is_ordinary =
      !record.is_awarded() && (is_source || record.state() == proto::GuestRecord::RUNNING);
  const Custody::Fate fate = !is_ordinary ? Custody::Fate::kKept
                             : is_source  ? Custody::Fate::kOld
                                          : Custody::Fate::kRemoved;
  if (fate == Custody::Fate::kRemoved) {
    co_await parts.libvirt.peek([&](DomainHost& host) {
      disks::give_up_as_hints(host.disk_directories(), file.drain(), file.move(), file.guest());
    });
    co_return parts.on_new_hints();
  }
  const std::vector<Path> set_aside = co_await parts.libvirt.peek([&](DomainHost& host) {
    return Custody(host.disk_directories(), file.move(), file.guest().libvirt())
        .give_up(fate, record.owner());
  });
  for (Path path : set_aside) {
    // The manager's driver is about to move it out of the instance's folder.
    if (!file.guest().libvirt().manager().empty())
      path = path.parent_path().parent_path() / path.filename();
    const bool expires = path.extension() == ".old";
    parts.notices.add(
        file.guest().name(), expires ? "notice" : "kept",
        fmt::format("its disks are on {} now. This host's copy of one is {}, {}", record.owner(),
                    path.string(),
                    expires ? "until guests.keep_old_disks has passed"
                            : "which may have newer data, and stays until you remove it"));
  }
}

}  // namespace gangway::agent
