#include "agent/disks/arriving_disks.h"

#include <spdlog/spdlog.h>

#include "disks/hints.h"

namespace gangway::agent {

ArrivingDisks::ArrivingDisks(DiskParts& parts, std::shared_ptr<ArrivingFiles> files,
                             const proto::GuestRecord& record)
    : parts_(parts),
      files_(std::move(files)),
      record_(record),
      custody_(parts.directories, record.move().id(), domain_) {}

Task<> ArrivingDisks::before_start() {
  co_await files_->require_places();
  for (const auto& disk : files_->disks()) {
    const Path path = domain_.local_files(disk->index()).path();
    co_await parts_.on_disk([&] {
      const disks::Copy& copy = disk->copy();
      custody_.mark_torn(parts_.directories.make(path, copy.facts()), copy.file());
    });
  }
  co_await files_->hide_disks();
  co_await give_names();
}

Task<> ArrivingDisks::discard() {
  const auto remove = [&] {
    disks::give_up_as_hints(parts_.directories, record_.move().gang(), record_.move().id(),
                            record_.definition());
  };
  if (const auto error = co_await try_await(parts_.on_disk(remove)))
    spdlog::warn("removing the torn copy of a disk: {}", error->what());
  parts_.note_new_hints();
}

Task<> ArrivingDisks::accept() {
  for (const auto& disk : files_->disks()) disk->freeze();
  const auto mark = [&] {
    check_headers();
    files_->require_no_other_writer();
    custody_.mark_whole(files_->disks().size());
  };
  co_await blocking().run(mark, Priority::kUrgent);
}

Task<> ArrivingDisks::give_names() {
  return blocking().run([this] { custody_.lend_names(); }, Priority::kUrgent);
}

Task<> ArrivingDisks::take_names_back() {
  return blocking().run([this] { custody_.take_names_back(); }, Priority::kUrgent);
}

Task<> keep_removing_torn_disks(DiskParts& parts, std::function<bool(uint64_t move)> is_wanted) {
  const auto remove = [&]() -> Task<> {
    const auto found = co_await parts.on_disk([&] { return disks::find_torn(parts.directories); });
    for (const disks::Torn& torn : found) {
      if (is_wanted(torn.move)) continue;
      co_await parts.on_disk([&] { disks::remove_torn(torn.mark); });
      spdlog::info("removed the torn copy of a disk: {}", torn.mark.path.string());
    }
  };
  for (;; co_await sleep(10min)) {
    if (const auto error = co_await try_await(remove()))
      spdlog::warn("removing torn copies of disks: {}", error->what());
  }
}

}  // namespace gangway::agent
