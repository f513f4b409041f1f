module isofarm

go 1.19
