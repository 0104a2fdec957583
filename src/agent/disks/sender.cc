#include "agent/disks/sender.h"

#include "disks/custody.h"

namespace gangway::agent {
namespace {

constexpr Duration kWatchInterval = 100ms;

}  // namespace

FileSender::FileSender(DiskParts& parts, proto::MoveOrder order, proto::GuestDefinition guest,
                       std::function<void()> check_wanted)
    : parts_(parts),
      order_(std::move(order)),
      guest_(std::move(guest)),
      check_wanted_(std::move(check_wanted)) {
  const auto& files = guest_.libvirt().local_files();
  for (int i = 0; i < files.size(); ++i) {
    if (files[i].is_written()) link_->bulk[i].bytes = files[i].allocated_bytes();
  }
}

FileSender::~FileSender() { link_->fail(Error(Error::kConflict, "the move has ended")); }

Task<> FileSender::send(std::function<Task<>()> send_running_disks) {
  co_await for_each_file(&FileSender::send_file);
  const auto or_fail = [this](Task<> part) -> Task<> {
    if (const auto error = co_await try_await(std::move(part))) link_->fail(*error);
  };
  const auto compare_all = [this]() -> Task<> {
    for (const auto& copy : to_compare_) co_await compare(*copy);
  };
  TaskGroup both;
  both.start(or_fail(compare_all()));
  if (send_running_disks) both.start(or_fail(send_running_disks()));
  co_await both.join();
  link_->check_not_failed();
}

// The destination keeps the room and the paths of a refused file until the connection closes.
Task<> FileSender::stage() {
  const auto error = co_await try_await(for_each_file(&FileSender::stage_file));
  link_->fail(Error(Error::kConflict, "its files are staged"));
  if (error) throw Error(*error);
}

Task<> FileSender::for_each_file(Task<> (FileSender::*step)(int)) {
  if (guest_.libvirt().local_files().empty()) co_return;
  spawn("watching a copy of files", [link = link_, check = check_wanted_]() -> Task<> {
    for (; !link->failure; co_await sleep(kWatchInterval)) {
      try {
        check();
      } catch (const Error& error) {
        link->fail(error);
      }
    }
  });
  const auto steps = [&]() -> Task<> {
    co_await connect();
    for (int i = 0; i < guest_.libvirt().local_files_size(); ++i) co_await (this->*step)(i);
  };
  if (const auto error = co_await try_await(steps())) throw Error(link_->failure.value_or(*error));
}

Task<> FileSender::connect() {
  rack::Member& member = parts_.host.member;
  const auto find_gang = order_.stage() ? &rack::Member::gang : &rack::Member::gang_of_drain;
  link_->compresses = (co_await (member.*find_gang)(order_.gang())).compress();
  link_->connection =
      co_await rack::Pacer::dial(member, order_.destination_rack(), order_.destination(),
                                 order_.destination_address(), [this] { return !link_->failure; });
  link_->check_not_failed();
  link_->pacer = rack::Pacer::attach(member, *link_->connection);
  link_->pacer->set_move(order_.id());
  link_->core_transfers = parts_.host.sent_log.open_files(order_);
  link_->connection->expect_congestion();
  link_->connection->state<std::weak_ptr<FileLink>>() = link_;
  proto::BeginFiles begin;
  begin.set_move(order_.id());
  begin.set_guest(order_.guest());
  if (order_.stage()) {
    proto::BeginFiles::Staging& staging = *begin.mutable_staging();
    staging.set_gang(order_.gang());
    for (const auto& file : guest_.libvirt().local_files())
      *(file.is_written() ? staging.add_written_files() : staging.add_read_files()) = file.path();
  }
  co_await link_->connection->call<proto::Done>(begin);
}

Task<std::pair<std::shared_ptr<OutgoingCopy>, proto::FileOpened>> FileSender::open_file(int index) {
  const proto::LibvirtDomain::LocalFile& local = guest_.libvirt().local_files(index);
  const auto copy = co_await parts_.on_disk([&] {
    const std::optional<disks::Place> place = parts_.directories.find(local.path());
    if (!place) throw Error(Error::kConflict, "{:.200} has gone", local.path());
    return std::make_shared<OutgoingCopy>(link_, index, *place, disks::Original(*place));
  });
  proto::OpenFile open;
  open.set_file(index);
  open.set_identity(co_await parts_.libvirt.peek(
      [&](guest::DomainHost& host) { return host.identity_of(local.path()); }));
  *open.mutable_facts() = copy->file().facts();
  const proto::FileOpened opened = co_await link_->ask<proto::FileOpened>(open);
  if (opened.next() != proto::FileOpened::COPY) link_->bulk.erase(index);
  co_return std::pair(copy, opened);
}

Task<> FileSender::stage_file(int index) {
  const auto [copy, opened] = co_await open_file(index);
  if (opened.next() != proto::FileOpened::COPY) co_return;
  co_await copy->send_all();
  co_await copy->seal();
}

Task<> FileSender::send_file(int index) {
  const proto::LibvirtDomain::LocalFile& local = guest_.libvirt().local_files(index);
  auto [copy, opened] = co_await open_file(index);
  if (opened.next() == proto::FileOpened::NOTHING) co_return;
  if (local.is_written() && opened.next() != proto::FileOpened::COPY)
    throw Error(Error::kInvalid, "{} would not copy a disk", order_.destination());
  if (local.is_written() && !guest_.libvirt().is_shut_off()) {
    running_disks_.push_back(copy);
    co_return;
  }
  if (opened.next() == proto::FileOpened::COPY) opened = co_await copy_whole(*copy);
  if (opened.next() == proto::FileOpened::COMPARE) {
    if (guest_.libvirt().is_shut_off()) {
      co_await compare(*copy);
    } else {
      to_compare_.push_back(copy);
    }
  }
  (local.is_written() ? shut_off_disks_ : read_files_).push_back(copy);
}

void FileSender::add_to(proto::PageCounts& of_memory) const {
  if (!link_->pacer) return;
  add(link_->written, of_memory);
  of_memory.set_wire_bytes(of_memory.wire_bytes() + link_->connection->wire_bytes());
}

// A read-only file counts only once the destination has asked for it, since most have it already.
void FileSender::add_to(proto::MoveProgress& of_memory) const {
  constexpr double kUsedShareOfMemory = 0.6;
  if (!link_->pacer) return;
  double all = kUsedShareOfMemory * guest_.memory_bytes();
  double left = all * of_memory.share_left();
  for (const auto& [file, bulk] : link_->bulk) {
    all += bulk.bytes;
    left += bulk.bytes - std::min(bulk.sent, bulk.bytes);
  }
  of_memory.set_share_left(left / std::max(all, 1.0));
  of_memory.set_wire_bytes(of_memory.wire_bytes() + link_->connection->wire_bytes());
  of_memory.set_uplink_wait_seconds(of_memory.uplink_wait_seconds() +
                                    to_seconds(link_->pacer->waited()));
}

std::function<void()> FileSender::check_of_link() const {
  return [link = link_] { link->check_not_failed(); };
}

std::function<void()> FileSender::check_of_read_files() const {
  return [files = read_files_] {
    for (const auto& copy : files) copy->file().require_unchanged(copy->place());
  };
}

Task<proto::FileOpened> FileSender::copy_whole(OutgoingCopy& copy) {
  const auto require_unchanged = [&] { copy.file().require_unchanged(copy.place()); };
  co_await parts_.on_disk(require_unchanged);
  co_await copy.send_all();
  co_await parts_.on_disk(require_unchanged);
  co_await copy.seal();
  TaskGroup both;
  both.start([&]() -> Task<> { co_await link_->ask<proto::Done>(proto::ReadCopyBack()); });
  both.start([&]() -> Task<> {
    if ((co_await copy.compare_frozen(check_of_link())).empty()) co_return;
    throw Error(Error::kCorrupt, "{:.200} on {} differs from the copy that was made of it",
                copy.place().path.string(), parts_.host.member.name());
  });
  const auto error = co_await try_await(both.join());
  co_await parts_.on_disk(require_unchanged);  // which says more than that the two differ
  if (error) throw Error(*error);
  co_return co_await link_->ask<proto::FileOpened>(proto::CloseFile());
}

Task<> FileSender::compare(const OutgoingCopy& copy) {
  proto::CompareFile request;
  request.set_digest(
      co_await parts_.known_digest(order_.guest(), copy.place().path, check_of_link()));
  request.set_proof(
      co_await parts_.on_disk([&] { return copy.file().proof_of_content(order_.id()); }));
  co_await link_->ask<proto::Done>(request);
}

// Nobody can open a disk by its name afterwards, so it is checked last.
Task<> FileSender::hide_disks() {
  if (shut_off_disks_.empty()) co_return;
  co_await parts_.on_disk([this] {
    for (const auto& disk : shut_off_disks_) {
      const disks::Place hidden =
          disk->place().beside(disks::hidden_name(order_.id(), guest_.libvirt(), disk->index()));
      disk->file().require_untouched(disk->place());
      if (!disk->place().rename_to(hidden))
        throw Error(Error::kConflict, "{} is in the way", hidden.path.string());
      disk->file().require_unchanged(hidden);
    }
  });
}

}  // namespace gangway::agent
