#include "vault/vault.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

namespace gangway::vault {
namespace {

bool is_gang_id(const std::string& gang) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-'; };
  return !gang.empty() && gang.size() <= 64 && std::ranges::all_of(gang, plain);
}

constexpr Duration kLookEvery = 1s;
constexpr Duration kProbeEvery = 20s;  // a disk that nothing uses must not die unseen

// Makes the directory if it is missing. Returns the names of its files.
std::vector<Path> make_and_list(const Path& directory) {
  std::error_code failure;
  if (std::filesystem::create_directories(directory, failure)) {
    sync_directory(directory.parent_path());
  }
  std::vector<Path> files;
  std::filesystem::directory_iterator entry;
  if (!failure) entry = std::filesystem::directory_iterator(directory, failure);
  for (; !failure && entry != end(entry); entry.increment(failure)) files.push_back(entry->path());
  if (!failure) return files;
  errno = failure.value();
  throw system_error("opening " + directory.string());
}

void write_and_sync_in(const Path& directory) {
  const File file(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600), directory);
  if (!file && errno == EOPNOTSUPP) return sync_directory(directory);
  if (!file) throw system_error("writing to " + directory.string());
  file.write_at(0, as_bytes(std::string_view("probe")));
  file.sync();
}

std::shared_ptr<Log> with_key_of(const proto::Image& image, std::shared_ptr<Log> log) {
  if (!image.key().empty()) log->set_key(image.key());
  return log;
}

}  // namespace

Vault::Vault(Path directory) : directory_(std::move(directory)) {
  // A host whose disk is full or dead must still say that it has booted, and run and send guests.
  try {
    add_logs(make_and_list(directory_));
  } catch (const Error& error) {
    spdlog::warn("{}; until that works, this host stores nothing", error.what());
    disk_->note_error(error);
    unlisted_ = error.kind() != Error::kNoRoom;  // then there is no directory, and so no log
  }
}

void Vault::add_logs(const std::vector<Path>& files) {
  for (const Path& file : files) {
    const Path name = file.stem();
    const std::string id_text = name.extension();
    LogId id = 0;
    if (file.extension() == ".log" && id_text.size() == 17 && is_gang_id(name.stem())) {
      std::from_chars(id_text.data() + 1, id_text.data() + id_text.size(), id, 16);
      log(name.stem(), id);
    }
  }
  unlisted_ = false;
}

Task<> Vault::watch(std::function<void()> on_change) {
  spawn("probing the vault's disk", [this]() -> Task<> {
    for (Time probed;; co_await sleep(kLookEvery)) {
      const bool is_well = !unlisted_ && disk_->fault().empty() && free_bytes() > 0;
      if (is_well && now() < probed + kProbeEvery) continue;
      co_await try_await(probe());
      probed = now();
    }
  });
  bool had_failed = false;
  for (uint64_t losses = 0;; co_await sleep(kLookEvery)) {
    const std::string fault = disk_->fault();
    const bool has_changed = std::exchange(had_failed, !fault.empty()) != !fault.empty();
    if (has_changed && had_failed) spdlog::error("the vault's disk has failed: {}", fault);
    if (has_changed && !had_failed) spdlog::info("the vault's disk works again");
    if (std::exchange(losses, disk_->losses) != disk_->losses || has_changed) on_change();
  }
}

Task<> Vault::probe() {
  for (const auto& log : logs()) co_await try_await(log->check_file());
  std::vector<Path> files;
  co_await disk_->run(Disk::kWrite, [&] { files = make_and_list(directory_); });
  if (unlisted_) add_logs(files);
  co_await disk_->run(Disk::kWrite, [&] { write_and_sync_in(directory_); });
}

Task<> Vault::unlock(std::string gang, std::function<Task<Secrets>()> get) {
  if (secrets_.contains(gang)) co_return;
  const Semaphore::Permit permit = co_await unlocking_.acquire();
  if (secrets_.contains(gang)) co_return;
  secrets_.emplace(gang, co_await get());
  for (const auto& [name, log] : logs_) derive_key(*log);
}

// A key that came with an image is kept: that log may have been written in another rack.
void Vault::derive_key(Log& log) const {
  const auto secrets = secrets_.find(log.gang());
  if (log.key().cipher || secrets == secrets_.end()) return;
  log.set_key(secrets->second(log.id()));
}

std::shared_ptr<Log> Vault::log(const std::string& gang, LogId id) {
  check_on_loop();
  if (!is_gang_id(gang)) throw Error(Error::kInvalid, "\"{:.64}\" is not a drain's id", gang);
  std::shared_ptr<Log>& log = logs_[{gang, id}];
  if (!log) {
    log = std::make_shared<Log>(directory_ / fmt::format("{}.{:016x}.log", gang, id), gang, id,
                                disk_);
    derive_key(*log);
  }
  return log;
}

std::shared_ptr<Log> Vault::find(const std::string& gang, LogId id) const {
  const auto log = logs_.find({gang, id});
  if (log == logs_.end() && unlisted_) throw Error(Error::kFailed, "the vault cannot be read now");
  if (log == logs_.end()) throw Error(Error::kNotFound, "the vault has no log {:016x}", id);
  return log->second;
}

std::shared_ptr<Log> Vault::log(const proto::Image& image) {
  return with_key_of(image, log(image.gang(), image.log()));
}

std::shared_ptr<Log> Vault::find(const proto::Image& image) const {
  return with_key_of(image, find(image.gang(), image.log()));
}

std::vector<std::shared_ptr<Log>> Vault::logs() const {
  std::vector<std::shared_ptr<Log>> all;
  all.reserve(logs_.size());
  for (const auto& [name, log] : logs_) all.push_back(log);
  return all;
}

Task<> Vault::remove(std::shared_ptr<Log> log) {
  co_await log->remove();
  logs_.erase({log->gang(), log->id()});
  const auto is_of_gang = [&](const auto& other) { return other.first.first == log->gang(); };
  if (std::ranges::none_of(logs_, is_of_gang)) secrets_.erase(log->gang());
}

uint64_t Vault::free_bytes() const {
  const auto is_refusing = [](const auto& log) {
    return log.second->is_refusing() && !log.second->is_removed();
  };
  if (!disk_->fault().empty() || std::ranges::any_of(logs_, is_refusing)) return 0;
  std::error_code failure;
  const auto space = std::filesystem::space(directory_, failure);
  return failure ? 0 : space.available;
}

}  // namespace gangway::vault
