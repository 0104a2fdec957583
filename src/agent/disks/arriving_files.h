#pragma once

#include <deque>

#include "agent/disks/incoming_copy.h"
#include "dedup/service.h"

namespace gangway::agent {

class ArrivingFiles;

// What the arrivals of local files on one host share. It lives as long as the loop runs.
struct Arrivals {
  DiskParts& parts;
  dedup::Service& dedup;
  std::map<uint64_t, std::weak_ptr<ArrivingFiles>> by_move{};
  std::map<std::string, std::shared_ptr<RackChunks>> by_gang{};
  CondVar changed{};  // a path has become free, or a copy has been made
};

// The destination's end of the copy of one domain's local files: see proto/disks.proto. The source
// may be hostile. Only a hint is left of a written disk unless hide_disks() is called. Loop only.
class ArrivingFiles {
 public:
  ArrivingFiles(Arrivals& host, proto::GuestRecord record, FileSource source)
      : host_(host), record_(std::move(record)), source_(std::move(source)) {}
  ~ArrivingFiles() { host_.changed.notify(); }

  // The source's calls.
  Task<proto::FileOpened> open(proto::OpenFile request);
  Task<proto::ChunksWritten> take(proto::OfferChunks offer);
  Task<proto::Done> seal(proto::SealCopy request);
  Task<proto::Done> read_back(proto::ReadCopyBack request);
  Task<proto::FileOpened> close(proto::CloseFile request);
  Task<proto::Done> compare(proto::CompareFile request);

  // Gives the disks their hidden names, and syncs that. Throws unless all files have arrived. The
  // move has its file here, so the Settler will look after them.
  Task<> hide_disks();
  // Nothing has come to be in the way of the disks, and nothing has changed the files that a domain
  // which is shut off reads. A running one's are compared as its new QEMU has them open.
  Task<> require_places();
  // A running guest's copies are not read again, so nobody else may have written to them. It
  // blocks.
  void require_no_other_writer() const;
  const std::vector<std::shared_ptr<IncomingCopy>>& disks() const {
    return disks_;
  }  // written ones
  proto::ChunksWritten written() const;  // in all
  bool is_staging() const { return source_.is_staging; }

 private:
  enum class Step { kNextFile, kBusy, kCopying, kReadBack };

  void begin(Step expected);
  void check_wanted() const;
  Error refusal(const std::string& reason) const;
  bool is_bringing(const Path& path) const;
  Task<> set_own_base_aside(const std::string& identity);
  Task<proto::FileOpened::Next> choose(const std::string& identity);
  Task<> make_copy(const proto::FileFacts& facts);
  std::shared_ptr<IncomingCopy> find_copy(uint32_t index) const;
  uint64_t promised_bytes() const;
  std::string version_of_file(const proto::FileFacts& facts) const;
  Task<> require_place(Path path);
  Task<> allow(int index);
  void finish_file();

  Arrivals& host_;
  DiskParts& parts_ = host_.parts;
  const proto::GuestRecord record_;
  const proto::LibvirtDomain& domain_ = record_.definition().libvirt();
  const FileSource source_;

  Step step_ = Step::kNextFile;
  int index_ = 0;  // the next two are of that file
  Path path_;      // empty until no other move brings it
  std::shared_ptr<IncomingCopy> copy_;
  bool is_making_copy_ = false;

  std::deque<int> to_compare_;              // read-only files that have their names here
  std::map<Path, struct stat> read_files_;  // as they were when they were placed or compared
  std::vector<std::shared_ptr<IncomingCopy>> disks_;
  std::vector<std::function<void()>> watches_;  // of a running guest's
  guest::DomainHost::Prepared allowed_{.is_by_manager = false};
  std::shared_ptr<void> allowance_;
  std::map<int, uint64_t> promised_bytes_;  // by file: the room that its copy has yet to take
  proto::ChunksWritten of_read_files_;
};

}  // namespace gangway::agent
