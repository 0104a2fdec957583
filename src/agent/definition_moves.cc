#include "agent/definition_moves.h"

#include <spdlog/spdlog.h>

#include "net/parse.h"
#include "page/compression.h"
#include "rack/pacer.h"

namespace gangway::agent {
namespace {

using net::Allow;
using net::Call;

constexpr size_t kMaxFilesBytes = 16 * kMiB;  // OVMF's variables have 528 KiB, and a TPM's state 10

}  // namespace

void DefinitionMoves::route(net::Router& router, const bool& is_ready) {
  const auto require_ready = [&is_ready] {
    if (!is_ready) throw Error(Error::kUnknown, "its daemon is still starting");
  };
  router.on<proto::DescribeShutOff>(Allow::kControl, [this](auto& request, Call& call) {
    rack::Pacer::attach(host_.member, *call.connection);
    return domains_.describe_shut_off(request.uuid());
  });
  router.on<proto::MoveDefinition>(Allow::kControl, [this, require_ready](auto& request, Call&) {
    require_ready();
    return with_lock(request.order().guest(), leave(request.order()));
  });
  router.on<proto::TakeDefinition>(Allow::kHosts, [this, require_ready](auto& request, Call& call) {
    require_ready();
    return with_lock(request.guest(), arrive(request, call));
  });
  router.on<proto::CheckDefinition>(
      Allow::kHosts, [this](auto&, Call& call) { return check_offered(*call.connection); });
}

Task<proto::Done> DefinitionMoves::with_lock(std::string guest, Task<> steps) {
  const auto slot = reconciler_.slot_of(guest);
  const Semaphore::Permit lock = co_await slot->lock.acquire();
  reconciler_.reconcile_soon(guest);  // it waits for the lock, and then settles the move
  co_await std::move(steps);
  co_return proto::Done();
}

Task<> DefinitionMoves::leave(proto::MoveOrder order) {
  const DomainMoves::Leaving leaving =
      co_await domains_.prepare_to_leave(order, /*is_shut_off=*/true);
  const InstanceId instance{random_id()};
  proto::ChangeGuest open = ledger::open_request(order, instance);
  *open.mutable_open()->mutable_definition() = leaving.found.definition;
  open.mutable_open()->set_saved(leaving.found.saved.SerializeAsString());
  const auto record = co_await host_.ledger.retry_until_answered(std::move(open));
  if (!record || record->move().id() != order.id())
    throw Error(Error::kUnknown, "the ledger would not open its move");

  std::string why_cancelled;
  const auto slot = reconciler_.slot_of(order.guest());
  slot->move = {order.id(), [&](std::string reason) { why_cancelled = std::move(reason); }};
  const auto steps = [&]() -> Task<> {
    const std::string veto = co_await domains_.fence_source(order, leaving, instance);
    if (!veto.empty()) throw Error(Error::kInvalid, "{}", veto);
    FileSender local_files(disks_.parts(), order, leaving.found.definition, [&] {
      if (!why_cancelled.empty()) throw Error(Error::kConflict, "{}", why_cancelled);
    });
    co_await local_files.send();
    co_await domains_.check_same_local_files(leaving);
    co_await local_files.hide_disks();
    co_await send_files(order, leaving, local_files.check_of_read_files());
  };
  const auto error = co_await try_await(steps());
  slot->move.reset();
  if (!error) co_return;
  spdlog::warn("aborted: {}: guest={} drain={}", error->what(), order.guest(), order.gang());
  co_await try_await(
      host_.ledger.ask(ledger::abort_request(order.guest(), MoveId{order.id()}, error->what())));
  throw Error(*error);
}

// The move file keeps libvirt from starting the domain, so its files can no longer change.
Task<> DefinitionMoves::send_files(const proto::MoveOrder& order,
                                   const DomainMoves::Leaving& leaving,
                                   std::function<void()> check_files) {
  const std::string files = (co_await domains_.read_files(order.uuid())).SerializeAsString();
  if (files.size() > kMaxFilesBytes)
    throw Error(Error::kInvalid, "its firmware variables and its TPM have over 16 MiB");
  const Buffer packed = co_await compute().run(
      [&] { return page::compress(Buffer::copy_of(as_bytes(files)), page::Effort::kCore); });
  proto::TakeDefinition request;
  request.set_move(order.id());
  request.set_guest(order.guest());
  request.set_files_bytes(files.size());
  const Time deadline = now() + net::Connection::kDefaultTimeout;
  const net::ConnectionPtr connection = co_await rack::Pacer::dial(
      host_.member, order.destination_rack(), order.destination(), order.destination_address(),
      [deadline] { return now() < deadline; });
  rack::Pacer::attach(host_.member, *connection);
  offered_[connection.get()] = {.found = leaving.found, .check_files = std::move(check_files)};
  const auto error = co_await try_await(connection->call_with<proto::Done>(request, packed));
  offered_.erase(connection.get());
  connection->close("the move has ended");
  if (error) throw Error(*error);
}

// Until now, a change by the domain's owner aborts the move. From now on, it waits for the verdict.
Task<proto::Done> DefinitionMoves::check_offered(const net::Connection& connection) {
  const auto offered = offered_.find(&connection);
  if (offered == offered_.end() || std::exchange(offered->second.is_checked, true))
    throw Error(Error::kDenied, "no definition is moving there");
  const DomainMoves::Leaving leaving{.found = offered->second.found};  // the move may end meanwhile
  const std::function<void()> check_files = offered->second.check_files;
  auto lock = co_await domains_.lock_unchanged(leaving);
  if (!leaving.found.definition.libvirt().local_files().empty())
    co_await disks_.parts().on_disk(check_files);
  if (!offered_.contains(&connection)) throw Error(Error::kConflict, "its move has ended");
  domains_.keep_until_settled(leaving.found.definition.libvirt().uuid(), std::move(lock));
  co_return proto::Done();
}

Task<> DefinitionMoves::arrive(proto::TakeDefinition request, Call& call) {
  const std::string source = call.caller().name;
  const proto::GuestRecord record =
      co_await confirm_arrival(host_.ledger, request.guest(), MoveId{request.move()}, source);
  if (!record.definition().libvirt().is_shut_off() || request.files_bytes() > kMaxFilesBytes)
    throw Error(Error::kDenied, "that is not the move of a definition");
  const Buffer unpacked =
      co_await compute().run([&] { return page::decompress(call.payload, request.files_bytes()); });
  proto::DomainFiles files;
  if (!net::parse_from_peer(as_text(unpacked.span()), files))
    throw Error(Error::kCorrupt, "its files are garbled");
  const Inventory::Claim claim = co_await domains_.prepare_to_arrive(record);
  const std::shared_ptr<ArrivingFiles> local_files = disks_.files_of(record);
  const proto::MoveFile file = co_await domains_.file_from(record);
  co_await domains_.fence(file);
  if (local_files) co_await local_files->hide_disks();
  co_await domains_.define_shut_off(file, std::move(files));
  co_await call.connection->call<proto::Done>(proto::CheckDefinition());
  co_await domains_.check_still_defined(record);
  if (local_files) co_await local_files->require_places();

  proto::ChangeGuest handover;
  handover.set_guest(request.guest());
  handover.mutable_hand_over()->set_id(request.move());
  handover.mutable_hand_over()->set_boot_id(host_.ledger.self().boot_id);
  if (local_files) add(local_files->written(), *handover.mutable_hand_over()->mutable_received());
  co_await host_.ledger.retry_until_answered(std::move(handover));
}

}  // namespace gangway::agent
