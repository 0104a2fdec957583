// Ends the pause of a guest whose source's daemon has died before it had saved the devices.
//
// No other host can have been given that guest, so it need not wait for the next daemon. The job's
// anchor (job_anchor.h) runs this daemon's own program under another name, which then does only
// this. It leaves the instance's notes to the next daemon.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/file.h"

namespace gangway::libvirt {

std::vector<std::string> command_for_left_pause(const std::string& uri, const std::string& uuid,
                                                const std::string& name, const Path& notes);

// For main(). If these words are such a command, it carries that out and ends the process.
void end_left_pause_if_asked(std::span<char*> words);

}  // namespace gangway::libvirt
