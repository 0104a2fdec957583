#include "agent/disks/arriving_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/absent.h"
#include "base/guarded_file.h"
#include "disks/custody.h"
#include "disks/hints.h"
#include "disks/left_bases.h"
#include "disks/old_copies.h"

namespace gangway::agent {
namespace {

using guest::DomainHost;
using proto::FileOpened;

constexpr Duration kWaitForOthersCopy = 2s;  // its disk may hang

}  // namespace

// A call that throws leaves it busy, so none can follow.
void ArrivingFiles::begin(Step expected) {
  if (step_ != expected || index_ == domain_.local_files_size())
    throw Error(Error::kInvalid, "that call is out of turn in the copy of its files");
  step_ = Step::kBusy;
}

void ArrivingFiles::check_wanted() const {
  if (!source_.connection->is_open()) throw Error(Error::kConflict, "its move has ended");
}

// Another host may do better.
Error ArrivingFiles::refusal(const std::string& reason) const {
  return {Error::kNoRoom, "{} {}", parts_.host.member.name(), reason};
}

bool ArrivingFiles::is_bringing(const Path& path) const {
  return path == path_ ||
         std::ranges::any_of(disks_, [&](const auto& disk) { return disk->copy().path() == path; });
}

Task<FileOpened> ArrivingFiles::open(proto::OpenFile request) {
  begin(Step::kNextFile);
  if (std::cmp_not_equal(request.file(), index_)) throw Error(Error::kInvalid, "no such file");
  const Path path = domain_.local_files(index_).path();
  const bool is_written = domain_.local_files(index_).is_written();
  if (is_written && !domain_.has_local_disks())
    throw Error(Error::kDenied, "its move does not say that it has local disks");
  const auto is_free_of = [&](bool only_others) {
    return std::ranges::none_of(host_.by_move, [&](const auto& each) {
      const auto other = each.second.lock();
      return other && other->is_bringing(path) &&
             (!only_others || other.get() == this || other->domain_.uuid() != domain_.uuid());
    });
  };
  // Written disks come last, and wait only for their domain's last attempt to end. So no two moves
  // wait for each other.
  if (is_written && !is_free_of(/*only_others=*/true))
    throw refusal(fmt::format("is getting another domain's {:.200}", path.string()));
  const auto is_free = [&] { return is_free_of(/*only_others=*/false); };
  while (!co_await host_.changed.until(is_free, now() + 1s)) check_wanted();
  path_ = path;
  if (is_written && !is_staging()) co_await set_own_base_aside(request.identity());

  FileOpened opened;
  opened.set_next(co_await choose(request.identity()));
  if (is_staging() &&
      (opened.next() == FileOpened::COMPARE ||
       parts_.staged[record_.move().gang()].contains(version_of_file(request.facts())))) {
    opened.set_next(FileOpened::NOTHING);
  }
  if (opened.next() == FileOpened::COMPARE) to_compare_.push_back(index_);
  if (opened.next() != FileOpened::COPY) {
    finish_file();
    co_return opened;
  }
  co_await make_copy(request.facts());
  if (is_written && !domain_.is_shut_off() && !is_staging()) {
    const auto watch = [&](DomainHost& host) {
      return host.watch_own_copy(copy_->copy().file(), path_);
    };
    std::function<void()> check = co_await parts_.libvirt.peek(watch);
    watches_.push_back(std::move(check));
    disks_.push_back(std::move(copy_));
    co_await allow(index_);
    finish_file();
  } else {
    step_ = Step::kCopying;
  }
  co_return opened;
}

// A backing file that this domain has left here becomes an old copy of the disk that it now is.
Task<> ArrivingFiles::set_own_base_aside(const std::string& identity) {
  const std::string& uuid = domain_.uuid();
  const auto is_own = [&] {
    return parts_.directories.contain(path_) &&
           disks::owner_of_base(parts_.directories.on_host(path_)) == uuid;
  };
  if (!co_await parts_.on_disk(is_own)) co_return;
  const auto is_spare = [&](DomainHost& host) {
    return host.identity_of(path_) != identity &&
           host.check_needs({fmt::format("replace {} {}", uuid, path_.string())})[0].empty();
  };
  const auto reads_it = [&](const auto& each) {
    const auto other = each.second.lock();
    return other && other->domain_.uuid() != uuid &&
           std::ranges::count(other->domain_.local_files(), path_.native(),
                              &proto::LibvirtDomain::LocalFile::path) > 0;
  };
  // Another arrival that has compared it is no domain of this host yet, but may soon be one.
  if (std::ranges::any_of(host_.by_move, reads_it) || !co_await parts_.libvirt.run(is_spare))
    co_return;
  const std::string hidden = disks::hidden_name(record_.move().id(), domain_, index_);
  const std::string sender = source_.connection->peer().name;
  co_await parts_.on_disk([&] {
    const std::optional<disks::Place> base = parts_.directories.find(path_);
    if (!base || !is_own()) return;
    const disks::Place old = disks::place_of_old_copy(*base, base->beside(hidden), uuid, sender);
    if (base->rename_to(old))
      spdlog::info("its former backing file is now {}: uuid={}", old.path.string(), uuid);
  });
}

// A file is never taken for the domain's disk because of its path.
Task<FileOpened::Next> ArrivingFiles::choose(const std::string& identity) {
  const std::string own =
      co_await parts_.libvirt.peek([&](DomainHost& host) { return host.identity_of(path_); });
  if (!own.empty() && own == identity) co_return FileOpened::NOTHING;
  if (!own.empty() && !domain_.local_files(index_).is_written()) {
    const std::vector<std::string> unmet = co_await parts_.libvirt.run(
        [&](DomainHost& host) { return host.check_needs({"read " + path_.string()}); });
    if (unmet[0].empty() && !domain_.is_shut_off()) co_return FileOpened::NOTHING;
    if (unmet[0].empty() || parts_.directories.contain(path_)) co_return FileOpened::COMPARE;
  }
  co_await require_place(path_);
  co_return FileOpened::COPY;
}

Task<> ArrivingFiles::require_place(Path path) {
  const std::string reason = co_await parts_.libvirt.run(
      [&](DomainHost& host) { return host.why_no_place(domain_.uuid(), path); });
  if (!reason.empty()) throw refusal(reason);
}

std::string ArrivingFiles::version_of_file(const proto::FileFacts& facts) const {
  return fmt::format("{} {} {}", disks::hint_name("", record_.definition(), index_), facts.size(),
                     facts.modified_ns());
}

uint64_t ArrivingFiles::promised_bytes() const {
  uint64_t sum = 0;
  for (const auto& [file, bytes] : promised_bytes_) sum += bytes;
  return sum;
}

proto::ChunksWritten ArrivingFiles::written() const {
  proto::ChunksWritten sum = of_read_files_;
  for (const auto& disk : disks_) add(disk->written(), sum);
  return sum;
}

// Other arrivals count as if they were on the same file system. One that is just making its copy
// counts with its whole size, although its hint or old copy may have that room, so it is awaited.
Task<> ArrivingFiles::make_copy(const proto::FileFacts& facts) {
  const auto is_making = [](const auto& each) {
    const auto other = each.second.lock();
    return other && other->is_making_copy_;
  };
  co_await host_.changed.until([&] { return std::ranges::none_of(host_.by_move, is_making); },
                               now() + kWaitForOthersCopy);
  const uint64_t allocated = std::min(facts.allocated_bytes(), disks::kLargestFile);
  uint64_t promised = 0;
  for (const auto& [move, weak] : host_.by_move) {
    if (const auto each = weak.lock()) promised += each->promised_bytes();
  }
  promised_bytes_[index_] = allocated;
  std::optional<IncomingCopy::Start> start;
  std::optional<disks::Image> reader;
  uint64_t missing = 0;
  const std::string sender = source_.connection->peer().name;
  const bool is_written = domain_.local_files(index_).is_written();
  const auto make = [&] {
    const std::string name = disks::hint_name(record_.move().gang(), record_.definition(), index_);
    disks::Hint hint = disks::open_hint(parts_.directories, path_, name);
    const auto count_lacking = [&] {
      return allocated -
             std::min(reader.emplace(hint.file, path_, O_RDONLY).allocated_bytes(), allocated);
    };
    try {
      uint64_t lacking = count_lacking();
      if (!is_staging()) disks::free_room(parts_.directories, *reader, promised + lacking);
      if (is_written && !is_staging() &&
          disks::give_up_old_copies(parts_.directories, hint, path_, domain_.uuid(), sender,
                                    lacking, promised)) {
        spdlog::info("the old copy of {} has given way to it: uuid={}", path_.string(),
                     domain_.uuid());
        hint = disks::open_hint(parts_.directories, path_, name);
        lacking = count_lacking();
      }
      disks::require_room(reader->file(), promised + lacking, path_);
      missing = start.emplace(hint.place, hint.file, path_, facts).copy->missing_bytes();
      if (is_written)
        start->old_copy = disks::find_old_copy(parts_.directories, path_, domain_.uuid(), sender);
    } catch (const Error&) {
      hint.place.remove();
      throw;
    }
  };
  is_making_copy_ = true;
  const auto error = co_await try_await(parts_.on_disk(make));
  promised_bytes_[index_] = missing;
  is_making_copy_ = false;
  parts_.note_new_hints();
  host_.changed.notify();
  if (error) throw refusal(error->what());
  copy_ = std::make_shared<IncomingCopy>(parts_, source_, index_, std::move(*start));
  copy_->share(std::move(*reader));
}

std::shared_ptr<IncomingCopy> ArrivingFiles::find_copy(uint32_t index) const {
  if (copy_ && std::cmp_equal(copy_->index(), index)) return copy_;
  for (const auto& disk : disks_) {
    if (std::cmp_equal(disk->index(), index)) return disk;
  }
  throw Error(Error::kInvalid, "that file has no open copy");
}

Task<proto::ChunksWritten> ArrivingFiles::take(proto::OfferChunks offer) {
  const std::shared_ptr<IncomingCopy> copy = find_copy(offer.file());
  proto::ChunksWritten written;
  if (const auto error = co_await try_await(copy->take(offer), written)) {
    if (error->kind() == Error::kNoRoom)
      spawn("freeing a disk", [copy]() -> Task<> { co_await copy->discard(); });
    throw Error(*error);
  }
  uint64_t& promised = promised_bytes_[copy->index()];
  promised -= std::min(promised, written.bytes());
  co_return written;
}

Task<proto::Done> ArrivingFiles::seal(proto::SealCopy request) {
  const std::shared_ptr<IncomingCopy> copy = find_copy(request.file());
  promised_bytes_.erase(copy->index());
  if (is_staging()) begin(Step::kCopying);
  co_await copy->seal(request);
  if (!is_staging()) co_return proto::Done();
  if (!domain_.local_files(index_).is_written())
    parts_.staged[record_.move().gang()].insert(version_of_file(copy->copy().facts()));
  copy_.reset();
  finish_file();
  co_return proto::Done();
}

Task<proto::Done> ArrivingFiles::read_back(proto::ReadCopyBack /*request*/) {
  begin(Step::kCopying);
  if (is_staging()) throw Error(Error::kDenied, "a staged file stays a hint");
  const page::Digest root = copy_->freeze();
  DiskParts::Content content = co_await parts_.read_all(record_.definition().name(), copy_->copy(),
                                                        [this] { check_wanted(); });
  if (root != co_await compute().run([&] { return content.table.root(content.size); })) {
    throw Error(Error::kCorrupt, "the copy of {:.200} on {} differs from its original",
                path_.string(), parts_.host.member.name());
  }
  step_ = Step::kReadBack;
  co_return proto::Done();
}

Task<FileOpened> ArrivingFiles::close(proto::CloseFile /*request*/) {
  begin(Step::kReadBack);
  const auto copy = std::exchange(copy_, nullptr);
  FileOpened closed;
  if (domain_.local_files(index_).is_written()) {
    disks_.push_back(copy);
  } else {
    add(copy->written(), of_read_files_);
    const bool is_placed = co_await copy->name_as(
        [&] { return parts_.directories.make(path_, copy->copy().facts()); });
    const struct stat status = co_await parts_.on_disk([&] {
      // A manager may use any base that it finds, before it defines a domain on it.
      if (is_placed && domain_.manager().empty())
        disks::note_base_of(domain_.uuid(), name_of_open(copy->copy().file()));
      return copy->copy().status();
    });
    // A running domain's move compares the two files, and waits only briefly for their digests.
    if (!is_placed || !domain_.is_shut_off()) {
      to_compare_.push_back(index_);
      closed.set_next(FileOpened::COMPARE);
    } else {
      read_files_[path_] = status;
    }
  }
  if (closed.next() != FileOpened::COMPARE) co_await allow(index_);
  finish_file();
  co_return closed;
}

// A source that has the content gains nothing if its domain may read the file.
Task<proto::Done> ArrivingFiles::compare(proto::CompareFile request) {
  if (step_ != Step::kNextFile || to_compare_.empty())
    throw Error(Error::kInvalid, "no file is waiting to be compared");
  step_ = Step::kBusy;
  const Path path = domain_.local_files(to_compare_.front()).path();
  struct stat status{};
  const auto prove = [&] {
    const Path real = resolve_guarded(parts_.directories.on_host(path));
    const auto directory = std::make_shared<File>(File::open(real.parent_path(), O_DIRECTORY));
    const disks::Original file({directory, real});
    status = file.status();
    return file.proof_of_content(record_.move().id());
  };
  std::string proof;
  const auto error = co_await try_await(parts_.on_disk(prove), proof);
  if (error) throw refusal(fmt::format("cannot compare {:.200}: {}", path.string(), error->what()));
  bool is_equal = proof == request.proof();
  if (is_equal) {
    is_equal = request.digest() == co_await parts_.known_digest(record_.definition().name(), path,
                                                                [this] { check_wanted(); });
  }
  if (!is_equal) {
    throw refusal(fmt::format("has another base image or medium at {:.200}, with other content",
                              path.string()));
  }
  if (domain_.is_shut_off()) read_files_[path] = status;
  co_await allow(to_compare_.front());
  to_compare_.pop_front();
  step_ = Step::kNextFile;
  co_return proto::Done();
}

Task<> ArrivingFiles::allow(int index) {
  const proto::LibvirtDomain::LocalFile& file = domain_.local_files(index);
  (file.is_written() ? allowed_.writes : allowed_.reads).emplace_back(file.path());
  allowance_ = co_await parts_.libvirt.peek(
      [&](DomainHost& host) { return host.allow(domain_.uuid(), allowed_); });
}

void ArrivingFiles::finish_file() {
  path_.clear();
  host_.changed.notify();
  ++index_;
  step_ = Step::kNextFile;
}

Task<> ArrivingFiles::hide_disks() {
  if (index_ != domain_.local_files_size() || !to_compare_.empty())
    throw Error(Error::kInvalid, "its local files have not all arrived");
  for (const auto& disk : disks_) {
    const std::string name = disks::hidden_name(record_.move().id(), domain_, disk->index());
    const auto hidden = [&] {
      const disks::Copy& copy = disk->copy();
      return parts_.directories.make(copy.path(), copy.facts()).beside(name);
    };
    if (!co_await disk->name_as(hidden)) throw Error(Error::kConflict, "{} is in the way", name);
  }
}

void ArrivingFiles::require_no_other_writer() const {
  for (const auto& check : watches_) check();
}

Task<> ArrivingFiles::require_places() {
  for (const auto& disk : disks_) co_await require_place(disk->copy().path());
  if (read_files_.empty()) co_return;
  co_await parts_.on_disk([&] {
    for (const auto& [path, before] : read_files_) {
      const auto found = stat_or_absent(parts_.directories.on_host(path));
      if (found && disks::version_of(*found) == disks::version_of(before)) continue;
      throw Error(Error::kConflict, "{:.200} was changed on {} during the move", path.string(),
                  parts_.host.member.name());
    }
  });
}

}  // namespace gangway::agent
