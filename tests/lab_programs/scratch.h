// A folder for one test, and the lines of a record in it.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "record/record.h"

namespace headwater::lab {

class ScratchTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(::mkdtemp(folder_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  [[nodiscard]] std::string Path(const std::string& name) const { return folder_ + "/" + name; }

  // The values of `field` in the lines of `event`.
  [[nodiscard]] Json Recorded(const std::string& event, const std::string& field) const {
    Json values = Json::array();
    std::ifstream in(Path("record"));
    for (std::string text; std::getline(in, text);) {
      const Json line = Json::parse(text);
      if (line.at("event") == event) values.push_back(line.at(field));
    }
    return values;
  }

 private:
  std::string folder_ = testing::TempDir() + "headwater-XXXXXX";
};

}  // namespace headwater::lab
