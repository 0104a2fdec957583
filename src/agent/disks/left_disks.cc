#include "agent/disks/left_disks.h"

#include <spdlog/spdlog.h>

#include "disks/custody.h"
#include "disks/qcow2_map.h"
#include "disks/sent_note.h"
#include "ledger/rules/domain_moves.h"

namespace gangway::agent {
namespace {

using disks::kChunkBytes;

constexpr Duration kBetweenQuestions = 500ms;

// Drops the leading chunks that have an unused part. If any is left, the disk differs.
void skip_unused(disks::Extent& run, const std::function<bool(disks::Extent)>& has_unused_part) {
  while (run.bytes > 0) {
    const uint64_t step = std::min(run.bytes, kChunkBytes - run.offset % kChunkBytes);
    if (!has_unused_part({run.offset, step})) return;
    run = {run.offset + step, run.bytes - step};
  }
}

}  // namespace

disks::Extents differences(uint64_t sent_size, const disks::ChunkTable& sent,
                           const DiskParts::Content& found) {
  disks::Extents extents = disks::extents_of(sent.differences_from(found.table));
  const auto [less, more] = std::minmax(sent_size, found.size);
  if (less != more) extents.push_back({less, more - less});
  return extents;
}

// A guest that comes back to this host must not wait for the reading.
Task<std::optional<uint64_t>> LeftDisks::check(std::vector<Disk> disks) {
  bool has_returned = false;
  const auto ask = [&]() -> Task<Duration> {
    ledger::FencedLedgerClient& ledger = parts_.host.ledger;
    std::optional<proto::GuestRecord> record;
    co_await try_await(ledger.confirm(guest_, move_), record);
    const ledger::Verdict verdict = ledger::verdict_of(record, ledger.self().host, move_);
    has_returned |= verdict == ledger::Verdict::kWon;
    co_return kBetweenQuestions;
  };
  const auto check_wanted = [&] {
    if (has_returned) throw Error(Error::kConflict, "the guest has come back");
  };
  uint64_t differing = 0;
  const auto check_one = [&](size_t i) -> Task<> {
    const uint64_t pages = co_await count_differing(disks[i], check_wanted);
    differing += pages;
  };
  const auto error =
      co_await try_await(with_periodic(for_each_index(disks.size(), disks.size(), check_one), ask));
  if (has_returned) co_return std::nullopt;
  if (!error && differing == 0) co_return 0;
  if (error) spdlog::error("checking its old disks: {}: guest={}", error->what(), guest_);
  const auto keep = [&] { disks::Custody(parts_.directories, move_, domain_).keep(); };
  if (const auto unkept = co_await try_await(parts_.on_disk(keep)))
    spdlog::error("keeping its old disks: {}: guest={}", unkept->what(), guest_);
  if (differing == 0) co_return std::nullopt;
  co_return differing;
}

Task<uint64_t> LeftDisks::count_differing(const Disk& disk, std::function<void()> check_wanted) {
  disks::Extents found = co_await disk.compare(std::move(check_wanted));
  co_await parts_.on_disk([&] {
    for (disks::Extent& run : found) skip_unused(run, disk.has_unused_part);
  });
  std::erase_if(found, [](disks::Extent run) { return run.bytes == 0; });
  if (found.empty()) co_return 0;
  spdlog::error("a broken promise: {} had changed unseen by its pause, first at byte {}: guest={}",
                disk.path.string(), found.front().offset, guest_);
  uint64_t pages = 0;
  for (const disks::Extent& run : found) pages += (run.bytes + kPageSize - 1) / kPageSize;
  co_return pages;
}

// A disk that the destination reaches too was not sent, and has neither a note nor a hidden name.
Task<std::optional<uint64_t>> LeftDisks::check_by_notes() {
  std::vector<Disk> disks;
  std::vector<int> others;
  for (int file = 0; file < domain_.local_files_size(); ++file)
    exists(note_of(file)) ? disks.push_back(noted_disk(file)) : others.push_back(file);
  if (disks.empty()) co_return std::nullopt;
  const std::optional<uint64_t> differing = co_await check(std::move(disks));
  const auto is_hidden = [&](int file) {
    return disks::find_hidden_copy(parts_.directories, move_, domain_, file).has_value();
  };
  const auto lacks_a_note = [&] { return std::ranges::any_of(others, is_hidden); };
  if (differing != 0) co_return differing;
  co_return co_await parts_.on_disk(lacks_a_note) ? std::nullopt : differing;
}

LeftDisks::Disk LeftDisks::noted_disk(int file) {
  struct Opened {
    disks::SentNote::Content sent;
    std::optional<disks::Original> image;
    std::optional<disks::Qcow2Map> map;
  };
  const auto opened = std::make_shared<Opened>();
  const auto compare = [this, file, opened](std::function<void()> wanted) -> Task<disks::Extents> {
    co_await parts_.on_disk([&] {
      opened->sent = disks::SentNote::read(note_of(file));
      const auto place = disks::find_hidden_copy(parts_.directories, move_, domain_, file);
      if (!place)
        throw Error(Error::kConflict, "{:.200} has gone", domain_.local_files(file).path());
      opened->image.emplace(*place);
    });
    DiskParts::Content found = co_await parts_.read_all(guest_, *opened->image, std::move(wanted));
    co_return co_await compute().run([&] {
      disks::SentNote::shorten(found.table);
      return differences(opened->sent.file_size, opened->sent.table, found);
    });
  };
  const auto has_unused_part = [opened](disks::Extent extent) {
    if (!opened->sent.is_qcow2) return false;
    if (!opened->map) opened->map.emplace(opened->image->file(), opened->image->path());
    return opened->map->has_free_cluster(extent);
  };
  return {domain_.local_files(file).path(), compare, has_unused_part};
}

Path LeftDisks::note_of(int file) const {
  return parts_.run_dir / fmt::format("sent-{:016x}-{}", uint64_t{move_}, file);
}

void LeftDisks::remove_notes() const {
  std::error_code ignored;
  for (int file = 0; file < domain_.local_files_size(); ++file)
    std::filesystem::remove(note_of(file), ignored);
}

}  // namespace gangway::agent
