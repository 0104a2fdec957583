#include "agent/staging/source_pass.h"

#include <spdlog/spdlog.h>

#include "dedup/staging_disk.h"
#include "move/wind_down.h"

namespace gangway::agent {
namespace {

using proto::StagePass;

// Between the two looks at a page. journal/staging.md has the measurements.
constexpr Duration kLeastWatch = 1s;
constexpr Duration kProgressInterval = 150ms;

}  // namespace

Task<StagePass> SourcePass::run(std::shared_ptr<guest::LocalGuest> local_guest) {
  const std::optional<Error> error = co_await try_await(stage(local_guest));
  const bool has_gone =
      !local_guest || is_other_guest_ || local_guest->retired() || !local_guest->vmm().is_alive();
  StagePass result;
  result.set_id(order_.id());
  result.set_outcome(!error                            ? StagePass::DONE
                     : is_stopped_                     ? StagePass::STOPPED
                     : has_gone                        ? StagePass::GONE
                     : error->kind() == Error::kNoRoom ? StagePass::NO_DISK
                                                       : StagePass::FAILED);
  if (error) result.set_reason(Error(error->kind(), "{:.300}", error->what()).what());
  if (result.outcome() == StagePass::FAILED)
    spdlog::warn("staging: {}: guest={} drain={}", error->what(), order_.guest(), order_.gang());
  proto::PageCounts of_files;
  if (files_) files_->add_to(of_files);
  *result.mutable_pages() = of_files;
  if (!sender_) co_return result;

  if (error) {
    co_await move::let_pages_arrive(host_.member, order_.id(), *sender_, *connection_, *pacer_,
                                    move::kAbortPatience);
  }
  co_await sender_->finish();
  proto::PageCounts& counts = *result.mutable_pages() = sender_->counts();
  counts.set_wire_bytes(counts.wire_bytes() + of_files.wire_bytes());
  counts.set_disk_bytes(of_files.disk_bytes());
  counts.set_disk_bytes_resent(of_files.disk_bytes_resent());
  counts.set_zero(source_->table().size() - source_->count_nonzero());
  result.set_staged_pages(error ? counts.crossed() - counts.lost_in_flight() +
                                      counts.found_on_host() + counts.found_in_rack()
                                : counts.offered() - source_->count_overtaken());
  result.set_changing_pages(source_->count_changed());
  result.set_saw_failure(sender_->saw_failure());
  co_return result;
}

void SourcePass::stop() {
  is_stopped_ = true;
  stopping_.notify();
  if (sender_) sender_->fail(Error(Error::kConflict, "it was stopped"));
}

void SourcePass::check_not_stopped() const {
  if (is_stopped_) throw Error(Error::kConflict, "it was stopped");
}

// The order has come through the rack's leader, so only the ledger says where pages may go.
Task<> SourcePass::stage(std::shared_ptr<guest::LocalGuest> local_guest) {
  if (!local_guest) throw Error(Error::kNotFound, "it is not running on {}", host_.member.name());
  check_not_stopped();
  const proto::StagingAccess access =
      co_await host_.member.ledger().check_staging(order_.gang(), order_.guest());
  is_other_guest_ = access.guest().source() != host_.member.name() ||
                    access.guest().uuid() != order_.uuid() ||
                    access.guest().dedup_domain() != local_guest->isolated_tenant();
  if (is_other_guest_)
    throw Error(Error::kConflict, "it has changed since the staging was planned");
  if (host_.sent_log.memory_of_stagings() > max_log_bytes_)
    throw Error(Error::kNoRoom, "{}: {}", host_.member.name(), dedup::kNoMemoryToStage);
  // The pages are worth staging even if the files find no place.
  const std::optional<Error> refusal = co_await try_await(stage_files(access));
  if (refusal && refusal->kind() != Error::kNoRoom) throw Error(*refusal);

  auto source = co_await compute().run([&] { return std::make_unique<StillPages>(local_guest); });
  const std::function<bool()> is_wanted = [this] { return !is_stopped_; };
  const Time watched = now() + kLeastWatch;
  co_await source->look(is_wanted);
  co_await stopping_.until(std::not_fn(is_wanted), watched);
  co_await connect(access, std::move(source));
  co_await with_periodic(send(), [this] { return tell_progress(); });
  if (refusal) throw Error(*refusal);
}

Task<> SourcePass::stage_files(const proto::StagingAccess& access) {
  if (disks_ == nullptr || order_.uuid().empty()) co_return;
  const auto found = co_await disks_->libvirt.run(
      [&](guest::DomainHost& domains) { return domains.describe(order_.uuid()); });
  if (!found || found->definition.libvirt().local_files().empty()) co_return;
  proto::MoveOrder order = order_;
  order.set_destination(access.destination().name());
  order.set_destination_rack(access.destination().rack());
  order.set_destination_address(access.destination().address());
  files_.emplace(*disks_, order, found->definition, [this] { check_not_stopped(); });
  co_await with_periodic(files_->stage(), [this] { return tell_progress(); });
}

Task<> SourcePass::connect(const proto::StagingAccess& access, std::unique_ptr<StillPages> source) {
  check_not_stopped();
  const proto::HostRecord& destination = access.destination();
  connection_ = co_await rack::Pacer::dial(host_.member, destination.rack(), destination.name(),
                                           destination.address(), [this] { return !is_stopped_; });
  pacer_ = rack::Pacer::attach(host_.member, *connection_);
  pacer_->set_move(order_.id());
  order_.set_destination_rack(destination.rack());
  source_ = source.get();
  sender_ = std::make_shared<transfer::PageSender>(
      std::move(source), access.gang(), access.ticket_key(), host_.member, connection_,
      host_.sent_log.open_move(order_), host_.sender_context);
  connection_->state<std::weak_ptr<transfer::PageSender>>() = sender_;
}

Task<> SourcePass::send() {
  check_not_stopped();
  proto::BeginStage begin;
  begin.set_gang(order_.gang());
  begin.set_guest(order_.guest());
  begin.set_pages(source_->table().size());
  co_await connection_->call<proto::Done>(begin);
  co_await sender_->send([this](PageNumber page) -> bool { return source_->stale()[page]; });
  has_offered_all_ = true;
  co_await tell_progress();
  co_await sender_->all_accepted();
  co_await connection_->call<proto::Done>(proto::SyncStage());
}

Task<Duration> SourcePass::tell_progress() {
  proto::MoveProgress progress;
  progress.set_id(order_.id());
  progress.set_share_left(source_ == nullptr ? 1
                                             : 1.0F * source_->stale().count() /
                                                   std::max<size_t>(source_->count_nonzero(), 1));
  progress.set_bulk_done(has_offered_all_);
  if (pacer_) progress.set_uplink_wait_seconds(to_seconds(pacer_->waited()));
  if (files_) files_->add_to(progress);
  host_.member.tell_progress(progress);
  co_return kProgressInterval;
}

}  // namespace gangway::agent
