// The frame codec reads and writes exactly the bytes of the golden transcripts.
#include <gtest/gtest.h>

#include <fstream>
#include <set>
#include <sstream>
#include <vector>

#include "tests/support/text_format.h"
#include "transport/tcp/wire/frame.h"

namespace baton::transport {
namespace {

struct Entry {
  peer::Frame frame;
  std::string bytes;
};

// `word` is bytes in hex, or BYTE*COUNT.
std::string unhex(const std::string& word) {
  const auto byte_at = [&](size_t at) { return static_cast<char>(std::stoi(word.substr(at, 2), nullptr, 16)); };
  std::string bytes;
  if (word.find('*') != std::string::npos) return bytes.assign(std::stoul(word.substr(3)), byte_at(0));
  for (size_t at = 0; at < word.size(); at += 2) bytes += byte_at(at);
  return bytes;
}

std::vector<Entry> all_entries() {
  std::vector<Entry> entries;
  for (const std::string name : {"legacy", "reusable", "resumed", "unknown-version"}) {
    std::ifstream file(TRANSCRIPTS "/" + name + ".txt");
    EXPECT_TRUE(file) << name;
    for (std::string line; std::getline(file, line);) {
      if (line.starts_with('>') || line.starts_with('<')) {
        entries.push_back({.frame = parse<peer::Frame>(line.substr(4))});
      } else if (line.starts_with(' ')) {
        std::istringstream words(line);
        for (std::string word; words >> word;) entries.back().bytes += unhex(word);
      }
    }
  }
  return entries;
}

TEST(Transcripts, AreWhatTheCodecWrites) {
  for (const auto& [frame, bytes] : all_entries()) {
    std::string written;
    append_header(frame, written);
    EXPECT_EQ(written, bytes.substr(0, bytes.size() - frame.chunk().bytes())) << frame.ShortDebugString();
  }
}

TEST(Transcripts, AreWhatTheCodecReads) {
  HeaderDecoder decoder(kLargestHeader);
  for (const auto& [frame, bytes] : all_entries()) {
    std::optional<peer::Frame> read;
    size_t used = 0;
    while (!read && used < bytes.size()) {
      decoder.space()[0] = static_cast<std::byte>(bytes[used++]);
      read = decoder.filled(1);
    }
    EXPECT_EQ(read.value_or(peer::Frame{}).ShortDebugString(), frame.ShortDebugString());
    EXPECT_EQ(bytes.size() - used, frame.chunk().bytes());
  }
}

TEST(Transcripts, ShowEveryKindOfFrame) {
  std::set<peer::Frame::KindCase> kinds;
  for (const Entry& entry : all_entries()) kinds.insert(entry.frame.kind_case());
  EXPECT_EQ(kinds.size(), peer::Frame::descriptor()->FindOneofByName("kind")->field_count());
}

}  // namespace
}  // namespace baton::transport
