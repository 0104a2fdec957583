#include "agent/domains/own_disks.h"

#include <spdlog/spdlog.h>

#include "agent/disks/parts.h"
#include "disks/custody.h"
#include "disks/hints.h"
#include "ledger/rules/domains.h"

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

Task<std::string> doubt_about_own_disks(DomainParts& parts, MoveId move, proto::MoveFile file,
                                        proto::Verdict verdict, bool is_returned, bool is_defined) {
  const std::string &self = parts.ledger.self().host, &name = file.guest().name();
  if (is_returned) {
    co_return fmt::format(
        "its local disks were handed over to {1}, which has lost them or its definition; once it "
        "has them again, run `gangway vm settle {0} --on {1}`, and otherwise `gangway vm settle "
        "{0} --on {2} --accept-old-disks`",
        name, file.destination(), self);
  }
  const auto other =
      std::ranges::find_if(verdict.unsettled(), [&](auto& at) { return at != self; });
  if (verdict.wait().cause() != proto::Verdict::Wait::DISKS || other == verdict.unsettled().end())
    co_return "";
  // Its owner may have removed a disk, or the whole domain. But a host that has rebooted may have
  // lost the definition too.
  const bool may_have_lost_all = !is_defined && verdict.boot_id() != parts.ledger.self().boot_id;
  const proto::LibvirtDomain& domain = file.guest().libvirt();
  const std::string reason = co_await parts.libvirt.run([&](DomainHost& host) {
    return Custody(host.disk_directories(), move, domain).why_missing([&](const Path& path) {
      return may_have_lost_all || host.has_disk(domain.uuid(), path);
    });
  });
  if (reason.empty()) co_return "";
  co_return fmt::format(
      "on {3}, {0}. If it is lost, {2} may have a whole copy: run `gangway vm settle {1} --on {2} "
      "--accept-old-disks`",
      reason, name, *other, self);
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

// A file system may have come back as it was in mid-move, or not at all.
static bool lend_if_whole(const Custody& custody) {
  if (!custody.why_missing().empty()) return false;
  custody.lend_names();
  return true;
}

// The marks stay, since an administrator may yet go back to the source's disks if this host dies.
Task<> permit_starts(DomainParts& parts, MoveId move, proto::LibvirtDomain domain) {
  const auto error = co_await try_await(parts.libvirt.peek([&](DomainHost& host) {
    host.permit_starts(domain.uuid(),
                       lend_if_whole(Custody(host.disk_directories(), move, domain)));
  }));
  if (error) spdlog::debug("it cannot be started yet: {}: uuid={}", error->what(), domain.uuid());
}

Task<> lend_names_for_award(DomainParts& parts, MoveId move, proto::LibvirtDomain domain) {
  if (!domain.has_local_disks() || !domain.is_transient()) co_return;
  const auto error = co_await try_await(parts.libvirt.peek(
      [&](DomainHost& host) { lend_if_whole(Custody(host.disk_directories(), move, domain)); }));
  if (error) spdlog::debug("{}: uuid={}", error->what(), domain.uuid());  // the award tells of it
}

// Disks are marked as whole only after this host has compared all files, and accepted the XML.
Task<std::shared_ptr<void>> allow_brought_files(DomainParts& parts, MoveId move,
                                                proto::LibvirtDomain domain) {
  if (!domain.has_local_disks()) co_return nullptr;
  co_return co_await parts.libvirt.peek([&](DomainHost& host) -> std::shared_ptr<void> {
    const std::vector<Path> whole = Custody(host.disk_directories(), move, domain).whole_copies();
    if (whole.empty()) return nullptr;
    DomainHost::Prepared brought{.writes = {whole.begin(), whole.end()}, .is_by_manager = false};
    for (const auto& file : domain.local_files()) {
      if (!file.is_written()) brought.reads.push_back(file.path());
    }
    return host.allow(domain.uuid(), brought);
  });
}

Task<> claim_disks(DomainParts& parts, MoveId move, proto::LibvirtDomain domain,
                   bool must_be_here) {
  if (!domain.has_local_disks()) co_return;
  std::vector<Path> set_aside;
  const auto claim = [&](DomainHost& host) {
    const Custody custody(host.disk_directories(), move, domain);
    set_aside = custody.claim();
    return custody.why_missing();
  };
  // Its owner may have taken a disk from it since the move began, and deleted that.
  const auto require_its_disks = [&](DomainHost& host) {
    const auto counts = [&](const Path& path) { return host.has_disk(domain.uuid(), path); };
    const std::string reason = Custody(host.disk_directories(), move, domain).why_missing(counts);
    if (!reason.empty()) throw Error(Error::kConflict, "{}, or undefine the domain", reason);
  };
  std::string missing;
  auto error = co_await try_await(parts.libvirt.peek(claim), missing);
  for (const Path& path : set_aside) {
    parts.notices.add(
        ledger::guest_name(domain), "kept",
        fmt::format("one of its disks was deleted or replaced as its move ended. That "
                    "file is {}, and stays until you remove it",
                    path.string()));
  }
  if (must_be_here && !missing.empty())
    error = co_await try_await(parts.libvirt.run(require_its_disks));
  parts.inventory.set_doubt(move, error ? error->what() : "");
  if (error) throw Error(*error);
}

Task<> report_differing_disks(DomainParts& parts, std::string guest, MoveId move, uint64_t pages) {
  proto::ChangeGuest change = ledger::checked_request(guest, move, proto::MoveRecord::SKIPPED);
  change.mutable_checked()->mutable_stats()->mutable_pause()->set_pages_wrongly_unread(pages);
  co_await parts.ledger.ask(std::move(change));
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
    co_return parts.disks->note_new_hints();  // their gang may have ended already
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
