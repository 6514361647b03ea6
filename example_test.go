package maskstore_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"pickett.example/maskstore"
)

func Example() {
	ctx := context.Background()
	config, err := maskstore.LoadConfig("cluster/client.toml")
	if err != nil {
		log.Fatal(err)
	}
	client, err := maskstore.Open(ctx, config)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	record, err := client.Get(ctx, "Patient/42/AllergyIntolerance")
	switch {
	case errors.Is(err, maskstore.ErrNotFound):
		fmt.Println("no allergy list is recorded")
	case err != nil:
		fmt.Println("the allergy list is unavailable:", err)
	default:
		fmt.Printf("%s, written by %s\n", record.Value, record.Writer)
	}

	// Update calls the function again if another client edits the record in between.
	_, err = client.Update(ctx, "Patient/42/notes", func(current []byte, _ bool) ([]byte, error) {
		return append(current, "allergies reviewed\n"...), nil
	})
	if err != nil {
		fmt.Println("the note may not be stored:", err)
	}
}
