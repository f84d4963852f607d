module independent

go 1.25
